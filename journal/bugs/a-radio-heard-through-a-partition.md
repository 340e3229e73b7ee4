# An emulated radio found a new neighbour through a partition

**Found by** chaos seed 72002872.

**How it showed.** The audit said that a stream was preempted at a load of 70%.

**The cause** was in the lab. Two relays came into range 0.03 s after a partition had separated them. Their radios reported that at once, so the steward saw base layers of 103%, and rightly preempted.
The audit counts no conflict across a partition.

**The fix.** An emulated radio still keeps its old neighbours through a partition, but finds a new one only from the heal. The audit is unchanged.

**What is left.** A conflict that began before a partition still counts for the radios, and not for the audit.

**The test.** `test_a_relay_that_comes_into_range_beyond_a_partition_is_heard_only_from_the_heal`, in `tests/lab/test_air.py`.
