# A capped household hung on a heavier title, or kept a raised cap afterwards

**Found by** a tester of the clients, on real processes.

**How it showed.** The heavier title got one byte in 60 s although it fitted. After it, the lighter one kept 1,920 kbps against a cap of 1,000. On a successor, the origin repeated the revision four times a second.

**Cause.** A new cap needs a new stream, which needed room beside the old one. Its refusal was not recorded.

**Fix.** The new stream asks only for what it adds, and is revised once the old one has stopped. A refusal gives 503. If there is no room to replace it for a lighter title, the stream is revised, and the origin paces it by the cap until it can be replaced.

**Test.** `test_a_capped_household_plays_a_heavier_title_if_it_fits_and_has_its_cap_again_afterwards`.

**What the fix broke.** A tester of caps found that the lighter title then got no byte for 14 s. The new stream's first grant, of 1 kbps, became the pacer's rate, and a manifest was charged at it. I had seen that gap in my own run, and blamed the old title's screen. A grant that carries no screen now paces nothing (`test_a_grant_that_carries_no_screen_for_a_moment_holds_up_no_later_bytes`).
