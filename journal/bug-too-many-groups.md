# A link in over 2,048 groups preempted a stream that fitted

**How it showed.** A start took a neighbouring link from 1,458 groups to 2,187, and that link's stream was preempted, although no group was over 40%.

**The cause.** The number of groups can grow exponentially. Beyond 2,048, a guard took its link and all its rivals for one group.

**The fix.** That set is now a *cover*. It still limits raises and upper layers, so nothing is overloaded, but it preempts nobody. At every plan the guard searches again for just those real groups that base layers nearly fill, and they preempt as usual.
A greedy colouring bounds the load of a branch, so in a roomy neighbourhood that search ends at once.

**The tests** are in `tests/protocol/test_groups.py`, from `test_a_link_with_more_than_2048_groups_keeps_a_stream_that_fits` on.

**What it cost.** Nothing under the limit. Over it, each plan lists 2,049 groups once more.

**Still open.** Starts, resumptions and upper layers must fit in the cover, so a start that fits can be refused: `test_a_link_with_too_many_groups_admits_a_start_that_fits` is an expected failure. A raise must fit in the heaviest group at every moment, and finding
that is NP-hard. If the second search also takes over 2,048 branches, the guard falls back to one group, which can still preempt a stream that fits. A second reader showed that in `test_a_link_with_too_many_full_groups_preempts_only_the_stream_that_does_not_fit`, also an expected failure. Smaller covers would waste less, but each of them could still refuse such a start.
