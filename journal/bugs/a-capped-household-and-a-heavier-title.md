# A capped household hung on a heavier title, or kept a raised cap afterwards

**Found by** a tester of the clients, on real processes.

**How it showed.** The heavier title got one byte in 60 s although it fitted. After it, the lighter one kept 1,920 kbps against a cap of 1,000. On a successor, the origin repeated the revision four times a second.

**Cause.** A new cap needs a new stream, which needed room beside the old one. Its refusal was not recorded.

**Fix.** The new stream asks only for what it adds, and is revised once the old one has stopped. A refusal gives 503.

**Test.** `test_a_capped_household_plays_a_heavier_title_if_it_fits_and_has_its_cap_again_afterwards`.
