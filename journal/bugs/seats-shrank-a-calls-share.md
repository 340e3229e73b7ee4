# A booked meeting made a neighbour's call lose packets

**Found by** the measurements of booked meetings.

**How it showed.** A call lost 14 to 34% beside a meeting, while downloads went on.

**Cause.** A seat was a larger weight, which shrank the equal share of which a call was sure.

**Fix.** A call's share follows the households' own weights. What it takes beyond the shrunken share comes off the link before the seats' turns are sized, so downloads pay for it. Calls that do not fit beside the seats are held to one level.

**Test.** `gate/test_tree.py::test_a_call_that_fits_beside_a_meetings_seats_comes_before_downloads`, and two tests of seats in `gate/test_max_min.py`.
