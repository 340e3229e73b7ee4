# A closing client gave up its stop while its home was catching up

**Found by** a tester of the clients, on real processes.

**How it showed.** A program ended while its home waited for its neighbours after a power cut. It exited after 5 s with no error. The stream then ran with no sender until it was abandoned, and the next start was refused.

**Cause.** Unless hundreds of stops had queued, the client waited until 5 s after the stop was added. `send` had already waited those out.

**Fix.** It gives up after 5 s of attempts that had no answer at all. While the home says to ask again, it waits for two minutes.
A tester broke the first version in two ways. One reset late in the wait ended it at once. And the origin and the gate took two minutes to end; they now wait 5 s, since their next run stops what is left.

**Cost.** Closing takes 17 s, and not 5, if the home is paused or cut off, and up to two minutes if it or a proxy only answers 5xx. After that the stream is still left to be abandoned.

**Test.** `test_a_closing_client_waits_for_a_single_stop_while_the_home_says_to_ask_again` and the test after it, in `tests/client/test_partings.py`, and `test_an_origin_ends_soon_although_its_home_cannot_save_its_stops`.
