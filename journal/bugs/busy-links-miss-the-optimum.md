# Busy links stayed far under the optimum

**Found by** the survey of `60a44b9`.

**How it showed.** With 48 streams of three kinds on one constant link, utility stayed at 87% of the optimum for good. Of 240 random busy trunks, 10 were under 95%, and the worst was at 67%.

**The cause.** A group of many small streams was called fine-grained, and left to prices. But senders keep a layer down to a worth of 0.7, and the planner tries only the ten cheapest cuts, one at a time. So nothing
ever replaced two large poor layers by six small good ones. One stream that crossed such a group also took the deal from its other groups.

**The fix.** Every contested group gets a deal.

That alone was not enough. With 450 streams of three homes on one trunk, utility still stayed at 86%. A relay stored only 320 claims besides its own, so each home dealt all the group's airtime among a part of its streams,
and found that nobody had to give anything up. A relay now always stores the claims of its own streams' groups, up to 4,096. Its guards know those streams already. With 900 streams the deal is then exact.

**The tests** are in `tests/protocol/test_busy_links.py`. A test of eighty streams used to assert that a contested link has no deal, which was the bug. It now asserts that this link comes within 5%, and its twin, in which everything fits, still asserts that no claim is filed.
`airfare chaos --seed 1000000000000` draws busy trunks, with long ladders and unequal weights. The other seeds draw what they did before. Of the first 1,400 trunks, the worst was at 97.9%.

**What it cost.** On a still valley of 825 relays, control traffic went from 3.2 to 3.8 kbps a relay, and from 189 to 213 kbps at the busiest. The switches went from 0.40 to 0.72 a minute, and the picture from 0.988 to 0.986.
That is one seed, and includes the other fixes of that time.

A second reader tried six wobbling trunks with six more homes each, and seven constant ones on which four relays ran the protocol of 1.0.0. The worst was at 98.4%.
