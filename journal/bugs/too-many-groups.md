# A link in over 2,048 groups refused and preempted streams that fitted

**Found by** the survey of `60a44b9`.

**How it showed.** A start took a neighbouring link from 1,458 groups to 2,187, and that link's stream was preempted, although no group was over 40%. Such a link also refused starts that fitted.

**The cause.** The number of groups can grow exponentially. Beyond 2,048, a guard took its link and all its rivals for one group.

**The first fix** called that set a *cover*, which preempts nobody, and listed only the real groups that base layers nearly fill. Those could be too many as well, and starts still had to fit in the cover.

**The fix.** Each rule about base layers asks whether some sum is too high in any group, so only the group with the highest sum matters. At every plan the guard finds that group by branch and bound, for the budgets, the seats, the starts,
and the rank of each of its streams that may be preempted (`guarding/covers.py`). Those real groups admit, refuse, preempt and reserve base layers. The cover limits only upper layers.

The search is NP-hard, and gives up after 2,048 branches. The best group so far is still a real one, so no refusal or preemption is wrong. Base layers must then fit in the cover too, and a start that does not is told to ask again.
A preemption could be missed then. No mesh that makes the search give up has been built: the test lowers the limit.

**The tests** are in `tests/protocol/test_groups.py`, from `test_a_link_with_more_than_2048_groups_keeps_a_stream_that_fits` on.

**What it cost.** Nothing under the limit. Over it, upper layers waste air as before, and each plan lists 2,049 groups and makes five or more searches.
