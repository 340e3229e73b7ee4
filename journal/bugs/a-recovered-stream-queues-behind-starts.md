# A recovered stream queues behind starts

**Found by** chaos run 8810033. A tester of the fixes for admission later saw it in 5 of 200 seeds, so the test plays all 200 again. They have passed since later changes to admission, none of which was aimed at this.

The seeds that showed this pass since [such a stream may use its own seat](a-recovered-stream-waits-for-its-own-seat.md). It still takes its turn among older starts.

**How it showed.** Chaos seed 8810033 broke `stall`. A stream came back about 14 s after its route was whole, where 10 s are promised.

**The cause.** Its home crashed in the instant of its `ok`, before anyone followed it, and its follower showed no version afterwards. So the home [cannot tell that it was answered](an-unanswered-start-evicts.md), and applies for free air as a start does.
It queued for 7 s among a dozen waiting starts, while relays nearby had just restarted. The same run keeps every promise if the follower shows a version, as the library does.

**What was tried.** No fix. With its rank, a start that was never answered would evict others again.

**The test.** `test_a_stream_whose_home_died_with_its_ok_resumes_in_time_among_waiting_starts`, whose second case was an expected failure. It has passed since [another fix](a-crash-just-after-a-fade.md) changed the run, which does not mend this cause. Seeds 48 and 84 of the same trial, two of a hundred, showed it after that, and are `test_a_stream_whose_home_died_with_its_ok_resumes_in_time_whichever_datagrams_are_lost`.
