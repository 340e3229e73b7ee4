# Two boxes under one name misled their common neighbour

**Found by** a tester of the fix for a second box under a home's name. Both faults were there before that fix.

**How it showed.** While a second box ran under a home's name, their common neighbour admitted a start beside the home's stream, and the group stayed at 120%.
And if that neighbour ran release 1.0.0, the home's stream through it stayed stalled after the box was off, until the home restarted.

**Cause.** The neighbour drops the first box's datagrams, and takes the idle box's advertisement for the home's. Nothing froze the channel, as it does for two names with one hash.
Release 1.0.0 resets its tables when it verifies the home again, and the home cannot tell.

**Fix,** of the first. The neighbour polls a former epoch that it hears. If that answers a new poll while the later one is alive, the neighbour treats it as a clash that cuts it off: it raises nothing on that channel, and its links carry only base layers, until 5 s after the last such answer.
A recording answers no new poll, so a stranger cannot cause that.

A tester of that fix found that it did nothing if the neighbour hears both boxes on one interface, since a poll then goes to one box only. So the radio now tells the relay of each name that beacons show twice, with the same effect, for up to 15 s after the second box has gone.
The beacons often failed to show it, too: the box that had lost its place in the neighbour's table got no echo, and so stopped proving that it was alive. It now always gets one.

**Tests.** `test_a_neighbour_of_two_boxes_with_one_name_squeezes_no_start_in` and the one after it, in `tests/protocol/test_same_name.py`, and `test_so_they_do_although_the_newer_one_always_has_the_later_proof` in `tests/radio/test_discovery.py`.

**Cost.** While both boxes run, nothing starts or resumes through their common neighbours on that channel, even if both are idle. `airfare doctor` names the duplicate.
So `test_a_box_that_takes_over_again_keeps_what_the_other_has_confirmed_meanwhile`, which starts a stream then, is an expected failure. Its twin has only the stop and the cap.

**Still open.** A common neighbour that runs 1.0.0 has both faults, which are in that release. `test_a_home_goes_on_once_the_other_box_is_off_although_their_neighbour_runs_1_0_0` is an expected failure.
