# One station with no figure turned off its sector's limit

**Found by** a tester of operators' radios, with a made-up OpenWrt router.

**How it showed.** Three stations said 20 Mbps, and an idle one said 0. A household was sent 90 Mbps.

**Cause.** A station with no figure was taken to be the best.

**Fix.** It is so taken only while its household is known to be busy.

**Test.** `gate/test_radios.py::test_an_idle_station_with_no_figure_does_not_lift_its_sectors_limit`.
