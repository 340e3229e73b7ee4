# A spare box's cap or stop was lost over a term that only the home still listed

**Found by** a tester of [the spans](twelve-restarts.md), which caused it.

**How it showed.** A stream outlived 14 restarts of its home, of which four skipped. A spare box then capped it, or stopped it and forgot the stop. The merge ignored either.
On the pure functions, a forgotten stop was also lost after 8 to 11 restarts.

**Cause.** The home kept the stream's first term, since a skip followed it. The spare's own skip made it drop that term. `Comparison.has` denied any stamp that only the other side listed, which was right only while terms were dropped lowest first.
Those kept terms also take up to four of the 12 places, so that later ones are dropped sooner.

**Fix.** A term that is listed below a manifest's highest dropped one is judged as it was before the spans, by the later terms in common. A history has also gone through a dropped term if it still lists the next incarnation.

**Measured** in the tester's 30,000 random stories of two histories, together with [the fix for caps](a-cap-after-thirteen-restarts.md). They lost 4,595 changes before the spans, 1,612 with them, and 1,234 now. Of the last, 15 were right before the spans.

**Cost.** If the home has merged a start into such a kept term after the spare parted, the spare seems to have known it, and a forgotten stop with the same bit ends it. That takes three histories, and before the spans that start was not merged at all.

**Tests.** `test_a_spares_cap_and_forgotten_stop_hold_however_often_the_home_had_skipped_before` and `test_a_forgotten_stop_holds_although_a_kept_end_has_displaced_the_term_of_the_start`.
