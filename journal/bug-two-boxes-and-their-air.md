# Two boxes under one name mislead their common neighbour

**Found by** a tester of the fix for a second box under a home's name. Both faults are open, and were there before that fix. No fix has been tried.

**How it showed.** While a second box ran under a home's name, their common neighbour admitted a start beside the home's stream, and the group stayed at 120%.
And if that neighbour ran release 1.0.0, the home's stream through it stayed stalled after the box was off, until the home restarted.

**Cause,** by reading. The neighbour drops the first box's datagrams, and takes the idle box's advertisement for the home's. Nothing freezes the channel, as it does for two names with one hash.
Release 1.0.0 resets its tables when it verifies the home again, and the home cannot tell.

**Tests.** `test_their_common_neighbour_squeezes_no_start_in_while_both_run` and `test_a_home_goes_on_once_the_other_box_is_off_although_their_neighbour_runs_1_0_0`, in `tests/protocol/test_same_name.py`, are expected failures.
