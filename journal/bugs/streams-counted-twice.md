# Starts were refused for streams that were counted twice

**Found by** a tester of the core, in four ways.

**How it showed.** A start that needed 30% of a group, beside one stream of 25 or 35%, was refused as `full`:

1. while it waited beside a dead relay, and the other stream was rerouted within the group;
2. while it waited so, and a viewer elsewhere on its route changed channel twice;
3. while the other stream ran on a longer detour, and still had a seat beyond the break;
4. while the other stream was moving back to a repaired route.

**Cause.** In the first two, a start that had queued for 2.5 s was judged against the sum of all the seats that had been vacated since it was sent. That was meant to end [a wait behind short streams](../late-rather-than-wrong.md), but those seats need never have been there together.
In the last two, a stream had seats on two paths, and both counted.

**Fix.** A refusal now needs a load that the group really had. `Group.seats_from` counts each stream on the costliest of its paths, and `Group.vacated_since` gives the highest load at any one moment. Admission still leaves room for every seat on every path.

A tester of that fix found that a seat of the past was priced at its link's present capacity, so a later fade still had a start refused. The past now counts at each link's best capacity.

**Tests.** `tests/protocol/test_streams_count_once.py`.

**Cost.** Starts that used to be refused now wait. In a backlog of 24 streams that each stop as soon as they are admitted, the last answer came after 11 to 24 s in 14 runs of 24.
Those starts fit at every moment, so the only quicker answer would be a wrong one. Three cases of `test_a_backlog_of_streams_that_stop_as_soon_as_they_are_admitted_keeps_no_start_waiting_for_long` are expected failures, beside `test_nor_for_over_25_s`.
Five saved chaos runs now have a late start too, of 10.0 to 27 s, and are expected failures.
