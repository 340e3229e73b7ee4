# Of 3,000 streams that were closed at once, half were never stopped

**Found by** the survey of `60a44b9`.

**How it showed.** They held their air until they were abandoned, five minutes later.

**The cause.** Each `send` opened a connection for its stop at the same moment, and gave up after 5 s.

**The fix.** The stops belong to the `Client`, which sends 256 at a time and repeats each until it is answered. `send` still waits only 5 s. Closing the client waits until no stop has been answered for 5 s, or for 20 s while some have yet to be sent.

**The cost.** Closing a client can take longer. If it is closed while its relay is down, the streams are still left to be abandoned.
On real relays, 3,000 and then 4,000 streams that were closed at once were all stopped, in 7 and 10 s.

**The tests.** `tests/client/test_partings.py`.

A second reader tried a home that is full, and found that [the stops of streams that never ran clogged it](stops-that-clog-a-full-home.md).

**On a machine with no processor time to spare,** `sends-closed-at-once` still left 2,205 of 3,000 behind. The home answered no stop within an attempt's 12 s, so the client took it for gone after 20 s.
A client whose stops have had to queue now waits for two minutes without an answer, unless it cannot even connect. Closing it can take that long while its home is paused, switched off or full.
The test is `test_a_closing_client_waits_for_a_home_that_is_too_busy_to_answer_any_of_its_hundreds_of_stops`.
