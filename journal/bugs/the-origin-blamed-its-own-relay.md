# Beside a dead relay, viewers were told that the origin cannot reach its own

**Found by** a tester of the clients, on real processes.

**How it showed.** A bystander relay died just before a viewer asked. After 37 s the viewer got 503, with the message that the origin cannot reach its relay, which was healthy.

**Cause.** The home says to ask again for up to a minute [beside a dead relay](silent-neighbours.md). The origin gave up after 30 s, and took that for a relay that does not answer.

**Fix.** It asks for 70 s while the home answers `busy`. If the last answer was `busy`, the viewer is told that the mesh cannot take the video just now.

**What failed.** At first it asked for 70 s even if the relay was down. Two runs of `make outside` then had a viewer with no answer for 40 s (`test_a_client_that_waits_long_for_a_busy_relay_does_not_for_one_that_is_down`).

**Test.** `test_a_viewer_is_served_although_the_home_says_to_ask_again_for_over_30_s` and the test before it, in `tests/video/test_origin.py`.
