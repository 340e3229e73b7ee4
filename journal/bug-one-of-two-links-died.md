# One of two links died, and no stall was reported

**How it showed.** Two relays shared two links, and the one in use died silently. Nothing arrived, but the stream stayed `active` for 40 s.

**The cause.** Heartbeats go out on every link to a neighbour, so the other link kept it alive.

**The fix.** A link has no routes once it has brought nothing for 1.5 s, while three or more control datagrams came by its twin over at least 0.9 s (`twins.py`). The relay that finds this says so in its beacons on that link, in case only one direction has failed.
The stall took 1.5 s in a test, and 1.7 s for one direction. A first version compared only the times at which each link was last heard. It missed a failure in one direction, and one lost beacon could condemn an idle link.
This is slower than the detection of a dead relay, so at the far end of a long, slow path the stall may take a little over 3 s. That was not measured.

A second reader ran it beside real relays of 1.0.0. The stall took 1.5 s, but none comes while the relay that sends over the link is the old one.
In a model of a lossy link beside a clean one, it condemned the lossy one never in an hour at 10% and 20% loss of multicasts, 4 times at 30%, and 63 times at 50%.
That is open, with an expected failure: the link should get a unicast probe first, which has not been tried. The fix stays, since a needless stall is better than 40 s of a wrong rate.

**The test.** `test_a_stream_is_stalled_when_the_one_of_two_links_that_it_uses_falls_silent` in `tests/radio/linux/test_cut_off.py`, and `tests/radio/linux/test_twins.py`.
