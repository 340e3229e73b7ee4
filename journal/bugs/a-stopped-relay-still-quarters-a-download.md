# A stopped relay still quarters a download at another rooftop

**Found by** a tester of the fix in `fc32c0e1`, in network namespaces.

**How it showed.** A sector of 20 Mbps had a gate, and one rooftop's relay was stopped. With five households behind it, a download at another rooftop got about 930 kbps of an equal share of 3,287.
With one household at each rooftop and ceilings of 50 Mbps, it got about 3,800 of 9,800. Each showed in 2 runs of 2, with single frames from the uplink.

**The cause,** by reading `shaping/classes.py`. `note_rivals` looks for one lane with over a quarter of the traffic, which four equal lanes never have. And `rivals` does not read the classes that `set_plan` makes.

**The fix.** `shaping/rivals.py` reads the parent class of all traffic with no grant, less small packets and fresh lanes. It does so each second, where it was every 5 s. The fences of plain links had no such check at all, and now have the same.

**The cost.** About 19 classes are read each second on a queue that has borrowers. Many light households with no stream now count together, so films lose their longer turn over downloads more often. Their grants and loans are as before.

**The test.** `test_a_download_has_a_lanes_turn_for_as_long_as_a_household_with_no_stream_downloads_beside_it`, with five lanes and with a plan.
