# A dip that was over preempted a stream that fitted

**Found by** the outside check, in `bad-air` with seed 232027.

**How it showed.** A link was at 7% for a second, and then dipped briefly to 18% and to 15%. A stream that fitted through both later dips, at a load of 65%, was preempted 3.9 s after the first had ended.
One of 200 simulated runs of random dips repeated it.

**The cause.** When an overload has lasted 0.7 s and needs another preemption, every stream is judged by each link's lowest capacity of the last 3 s. That margin was meant for air that fades by a few percent. Two dips in a row counted as one such overload, and the margin was then the whole of the earlier dip.

**The fix.** The margin looks back only as far as the last rise of over 10% in one step. The other margins already take such a step for a one-off.

**The cost.** A group that sinks just after such a rise has a smaller margin.

**The test.** `test_a_deep_dip_that_is_over_preempts_nobody_in_a_later_overload`, in `tests/protocol/allocation/test_sinking_groups.py`.
