# The search missed the optimum among long ladders

**Found by** the survey of `60a44b9`.

**How it showed.** Eight streams on one link, four of them with 32 layers, stayed at 92.5% of the optimum for good. Of 500 small knapsacks, 3 were under 95%, and the worst was at 78%.

**The cause.** The search drew new noise for every step down, so no move ever lowered one long ladder far. Its allowance of work also ignored the length of the ladders.

**The fix.** A rival's noise lasts for the whole move, the allowance grows with the layers, and the search starts from a greedy choice if that is over 1% better than the present layers. It is still a heuristic: the 5% rests on measurement.

**The test** is `test_a_deal_among_long_and_short_ladders_comes_within_5_percent`. About a quarter of the ladders on chaos's busy trunks are long.

**What it cost.** A search among long ladders takes longer, up to the same bound of about 0.3 s. Homes of 1.0.0 find another deal from the same claims. That can lower the picture in a mixed mesh, but cannot overload a group.
