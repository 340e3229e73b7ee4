# A link's status merged two groups, and gave one steward's price for the sum

**Found by** a tester of every promise, at `7ae0cc0f`. Groups priced at 2.16 and 2.87 gave the link 2.87. With long names, one of two full groups was hidden.

**Cause.** It took the largest of its stewards' sums, and told groups apart by lists of links that had been cut short.

**Fix.** The price is at least the sum of the groups shown, and one steward's groups are never merged.

**Left.** The price that is saved for a restart is still the largest steward's sum.

**Test.** `tests/protocol/test_bottlenecks.py`.
