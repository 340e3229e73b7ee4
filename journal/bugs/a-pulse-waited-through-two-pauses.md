# A pulse waited through two pauses

**Found by** the check from outside.

**How it showed.** In `crash-after-a-stutter`, a relay of eight hops pauses for 0.9 s again and again, with 20 ms between. The sender gave up on a whole route.

**Cause.** After its first pause the relay takes turns. Only its first step after a pause is a turn, and a pulse that it read in the second waited for the next, which came after another pause. The home's lease ended meanwhile.

**Fix.** For 0.1 s after a pause, pulses go on at once. Of 40 simulated runs, 19 have a stall, against 38. Nearly all of those come about 1 s into the first pause, as they must if the last heartbeat was over 0.15 s before that pause.

**Cost.** Those pulses go in the copies of an urgent datagram.

**Test.** `test_a_pulse_that_has_waited_through_one_pause_does_not_wait_through_the_next` in `tests/protocol/test_slow_relays.py`.
