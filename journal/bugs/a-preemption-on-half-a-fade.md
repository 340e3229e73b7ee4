# A steward preempted on half of a fade

**Found by** random fades in the simulator. It was left open by [an earlier fix](a-stand-in-preempted-too-soon.md).

**How it showed.** A link with streams in both directions faded, and a small stream was preempted for a large one that turned out not to fit either.

**The cause.** Each end of a link reports its own direction, and the steward ruled on the first report.

**The fix.** After a deep fall of a link that is busy both ways, a preemption waits until the other end's report has come, or is 0.15 s overdue. It does not wait if a second preemption could then miss the 2 s.
In a tester's 157 simulated runs of random fades, that ended the needless preemptions of nine.

**The cost.** If only one direction fades, a preemption comes up to a hop and 0.25 s later. The guard drops the streams that surely do not fit meanwhile.

**What is left.** News of another zone can take a path's round trip, for which there is no time.

**What was undone.** In chaos seed 100061600489, three deep falls came within a second while a rival was starved, and the overload lasted 2.38 s.
A new steward timed its wait for the roll call from its own link's fall, although the group had been over its limit for 1.3 s by then. Ending that wait at the next deep fall mended the run.
But the tester then had three quick falls preempt a stream that fitted, for 3.2 s, with no fault at all. So the wait is back, and that overload is open. Ending the wait only for rivals that are overdue has not been tried.

**The tests.** `test_a_steward_that_hears_of_a_fade_one_way_first_preempts_no_stream_for_one_that_the_other_way_shuts_out` and `test_three_quick_falls_at_a_border_of_zones_preempt_no_stream_that_fits`.
