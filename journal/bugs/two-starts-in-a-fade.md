# A refusal takes just over 10 s when a fade catches two starts

**Found by:** not recorded.

**How it showed.** Two starts have reserved a link, one of them eight hops from its home, when a fade leaves room for one. If the near one wins, the far one is refused 10.1 to 10.5 s after it asked.

**Likely cause.** A start that has been promised a layer keeps a seat until its home has heard of the cut, and none is refused for the sake of one that is pending. So news crosses the long path several times in a row.

**Not fixed.** No fix has been tried. The answer is right, and only late.

**Test.** `test_two_reserved_starts_that_a_fade_catches_are_both_answered_within_10_s_whichever_wins` is an expected failure. Who wins is a matter of milliseconds, so it tries 40 timings.
