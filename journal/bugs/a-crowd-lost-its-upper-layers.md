# In still air, a crowd lost its upper layers again and again

**Found by** a tester of the sharing of airtime, on real relays.

**How it showed.** Eighty like streams crossed two or three full links of 150 ms. With no fault, utility fell as low as 0% of the optimum, and was under 95% for up to 61 s of 62.

**Cause.** A zone bargained for 32 of the 80. Its search gave airtime to the other 48, but set layers only for the 32, and so cut them. No plan was made while the bargain was open, so the 48 never rose. The next plan raised the 32, which opened another bargain.

**Fix.** A crowd bargains only for streams that stand out from it. Its zones break ties in the same way, and offer each other the airtime that they have left over. [The optimum among crowds](../the-optimum-among-crowds.md) has the reasons.

**Test.** `test_eighty_like_streams_across_three_full_zones_come_within_3_percent` in `tests/protocol/test_optimum_among_crowds.py`.
