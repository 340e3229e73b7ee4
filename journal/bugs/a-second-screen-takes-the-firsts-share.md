# A second screen took the first one's share

**Found by** a tester of the clients and connectors.

**How it showed.** With a grant of 3,000 kbps, the first screen needed 1,600. It got 1,503 beside one connection of a second screen, and 1,002 beside two.

**Cause.** The pacer gave each connection an equal turn. The shares only decided who might send.

**Fix.** Screens take turns, and each turn is as long as that screen's share. A relay that shapes cannot tell screens apart, so there TCP still divides the grant.

**Test.** `test_a_second_screen_with_many_connections_leaves_the_first_its_share`, in `tests/video/test_households.py`.
