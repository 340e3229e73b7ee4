# One station with no figure turned off its sector's limit

**Found by** a tester of operators' radios, with a made-up OpenWrt router.

**How it showed.** Three stations said 20 Mbps, and an idle one said 0. A household was sent 90 Mbps.

**Cause.** A station with no figure was taken to be the best.

**What was tried.** It is open. Leaving out a station unless its household was known to be busy made the script pass. But OpenWrt gives no addresses, so a busy station with no figure would be left out for good, and its sector held to the others' figures. That was undone, and the manual now says what happens.

**Test.** `gate/test_radios.py::test_an_idle_station_with_no_figure_does_not_lift_its_sectors_limit` is expected to fail.
