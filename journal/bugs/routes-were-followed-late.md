# Changes of route were followed up to 48 s late

**Found by** a tester of the gate, with real packets.

**How it showed.** Among 12,000 households, one that reconnected got up to 54 Mbps with a plan of 2. After a return from a backup link, households stayed at its rate as long.

**Cause.** Routes were checked in turn, 256 a second, and a household with no route was taken out of the classifier, so its traffic was not noticed.

**Fix.** A listed prefix stays in the classifier, so its first large packet has it placed. Busy households are checked first, and 512 a step after the kernel has announced a change.

**Test.** `gate/test_roster.py::test_among_thousands_a_busy_household_follows_its_route_within_a_step`.
