# A closing client gave up its stop while its home was catching up

**Found by** a tester of the clients, on real processes.

**How it showed.** A program ended while its home waited for its neighbours after a power cut. It exited after 5 s with no error. The stream then ran with no sender until it was abandoned, and the next start was refused.

**Cause.** Unless hundreds of stops had queued, the client waited until 5 s after the stop was added. `send` had already waited those out.

**Fix.** It gives up that soon only if the latest attempt had no answer at all. While the home says to ask again, it waits for two minutes.

**Cost.** Closing takes 12 s, and not 5, if the home is paused or cut off, and up to two minutes if it or a proxy only answers 5xx. After that the stream is still left to be abandoned.

**Test.** `test_it_waits_for_a_single_stop_while_the_home_says_to_ask_again`, in `tests/client/test_partings.py`.
