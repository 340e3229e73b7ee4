# Another home's film halved a download's loan

**Found by** a tester of routers, by reading, after [the same with acknowledgements](acknowledgements-halved-a-download.md).

**How it showed.** On an idle link of 40 Mbps, a download's ceiling stayed at 20 Mbps beside another home's film that sent nothing.

**The cause.** Stewards divided spare airtime among homes by their numbers of borrowers, whatever those sent.

**The fix.** A home tells the stewards which of its borrowers sent less than their grants in the last 5 s, and those count as an eighth. They keep some loan, so a stream that wants more shows that by passing its grant.
Giving a film no loan while it has its top layer was rejected, since a new download and a backup look like films. So was lending the same airtime at both homes, which would queue in the air.

**The cost.** `Wish` and `Lead` have one more field. A change costs a message on each hop, at most every 5 s, and only where two homes lend. A stream that turns greedy waits 5 to 10 s for its equal share.

**What is left.** A film's unused grant is lent only by its own home, which alone can take it back with the film's first packet.

**The tests.** `tests/radio/linux/test_two_lenders.py`, and the last test of `tests/protocol/test_spare.py`.
