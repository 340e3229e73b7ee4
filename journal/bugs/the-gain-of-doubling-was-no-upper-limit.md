# The gain of doubling a link was no upper limit

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Under a full tower, `worst` promised a sector up to 11% more. Doubling it gave 100%.

**The cause.** The gain was held to the tower's free room, but the sector's households would also win shares from the others. It also assumed films, which grow less than downloads as a price falls.

**The fix.** The tower's whole capacity bounds it, and the larger growth counts.

**The test.** `test_a_small_sector_under_a_full_tower_may_gain_what_its_households_would_win_from_the_others`.
