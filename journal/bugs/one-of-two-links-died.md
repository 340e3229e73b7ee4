# One of two links died, and no stall was reported

**Found by** the survey of `60a44b9`.

**How it showed.** Two relays shared two links, and the one in use died silently. Nothing arrived, but the stream stayed `active` for 40 s.

**The cause.** Heartbeats go out on every link to a neighbour, so the other link kept it alive.

**The fix.** A link has no routes once it has brought nothing for 1.5 s, while three or more control datagrams came by its twin over at least 0.9 s (`twins.py`). The relay that finds this says so in its beacons on that link, in case only one direction has failed.
The stall took 1.5 s in a test, and 1.7 s for one direction. A first version compared only the times at which each link was last heard. It missed a failure in one direction, and one lost beacon could condemn an idle link.
This is slower than the detection of a dead relay, so at the far end of a long, slow path the stall may take a little over 3 s. That was not measured.

A second reader ran it beside real relays of 1.0.0. The stall took 1.5 s, but none comes while the relay that sends over the link is the old one.
In a model of a lossy link beside a clean one, it condemned the lossy one never in an hour at 10% and 20% loss of multicasts, 4 times at 30%, and 63 times at 50%.
So a link that has been silent for 0.7 s, and has missed a datagram, now gets a unicast probe ten times a second, and an answer counts as hearing it. It is the probe that measures queues, so 1.0.0 answers it too.
A dead link is found as soon as before. Waiting longer on a link that is known to be lossy would have needed no probe, but would have reported its death after more than 3 s.

**The test.** `test_a_stream_is_stalled_when_the_one_of_two_links_that_it_uses_falls_silent` and `test_a_link_that_loses_its_multicasts_but_carries_unicasts_is_not_condemned_beside_a_clean_twin` in `tests/radio/linux/test_cut_off.py`, and `tests/radio/linux/test_twins.py`.
