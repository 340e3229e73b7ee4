# A start evicted a stream after every disk near its link was lost

**Found by** a second reader of the fix for [forgotten seats](forgotten-seats.md).

**How it showed.** After a power cut, both ends of a stream's link and both ends of a rival link booted with empty disks. A start took the air before the stream's home was back, and the stream was preempted.

**Cause.** What a restarted relay owes was known only from its own disk or a neighbour's. With neither, it owed nothing.

**Fix.** A relay that boots with an empty disk owes all the airtime, until its streams are back or 11.8 s have passed. Nor does it take a silent neighbour for idle. One that was set up as new, or is told to trust its disk, owes nothing.

**Cost.** Starts near such a relay wait even if it had no streams: about 2 s on an emulated radio if all its neighbours are up, and 12 s on a rooftop.

**A bug in the fix.** Chaos run 50016787 had a start wait 14 s. A neighbour that the relay met only later heard of the debt, but not that it was repaid. It is now told (`test_a_relay_that_has_lost_its_disk_tells_a_new_neighbour_that_it_owes_nothing`).

**Limit.** If all those disks come back old, and not empty, they can still show too small a debt.

**Test.** `test_after_a_power_cut_seats_are_kept_although_every_relay_near_them_has_lost_its_disk`.
