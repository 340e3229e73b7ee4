# A steward preempted on half of a fade, and a new one waited through several

**Found by** random fades in the simulator, and by chaos seed 100061600489. Both were left open by [an earlier fix](a-stand-in-preempted-too-soon.md).

**How it showed.** A link with streams in both directions faded, and a small stream was preempted for a large one that turned out not to fit either.
In the chaos run, three deep falls came within a second while a rival was starved, and the overload lasted 2.38 s.

**The causes.** Each end of a link reports its own direction, and the steward ruled on the first report. And a new steward timed its wait for the roll call from its own link's fall, although the group had been over its limit for 1.3 s by then.

**The fixes.** After a deep fall of a link that is busy both ways, a preemption waits until the other end's report has come, or is 0.15 s overdue. It does not wait if a second preemption could then miss the 2 s.
A new steward stops waiting for its roll call at the next deep fall in the group.

**The cost.** If only one direction fades, a preemption comes up to a hop and 0.25 s later. The guard drops the streams that surely do not fit meanwhile. In a run of deep falls, a new steward can again preempt on part of the facts.

**What is left.** News of another zone can take a path's round trip, for which there is no time.

**The tests.** `test_a_steward_that_hears_of_a_fade_one_way_first_preempts_no_stream_for_one_that_the_other_way_shuts_out` and `test_a_new_steward_waits_for_its_roll_call_before_it_preempts_unless_another_deep_fall_comes`.
