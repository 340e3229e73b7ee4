# A refused start ran, because its number was given twice

**Found by** chaos run 28002390.

**How it showed.** In chaos seed 28002390, a start was refused, and its home lost power. A late copy of the request for a number arrived, and then a late copy of the numbered start. The stream ran, with nobody to stop it.

**The cause.** A start's number was one of the home's versions. Those rise across restarts only once the home has saved something, and this one had not. So it gave the same number again.

**The fix.** A start's number needs no order, so it is now the relay's random epoch and a count. That costs up to 15 more bytes in the query.

**The test.** `test_nor_does_one_whose_number_is_asked_for_again_at_a_home_that_has_never_saved_anything`.
