# A packet with a firewall mark and a class had no ceiling

**Found by** the author of the ceilings' token bucket.

**How it showed.** With `meta priority set 1:10 meta mark set 7` in the operator's firewall, a whole flood passed a ceiling of 100 kbps.

**The cause.** The class keeps the packet out of its household's queue, and the bucket is named through the firewall mark, which was taken.

**The fix.** A packet that has a mark draws on a bucket that is named by its prefix, which needs neither field.

**The cost.** A second map element for each prefix that has a ceiling. Such packets have one ceiling for each of a household's prefixes, and still no queue of their own.
A named limit for each household would be exact and need no mark at all, but the tables have no support for named objects.

**The test.** The third case of `test_a_class_that_the_firewall_chooses_lifts_no_ceiling`, which was an expected failure.
