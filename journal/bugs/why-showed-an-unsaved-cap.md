# `why` showed a cap that was not saved

**Found by** a tester of the core.

**How it showed.** While a cap waited 13 s for a dead replica, `why` showed it, and a later listing did not.

**Cause.** The explanation read the record that was waiting to be written.

**Fix.** It reads the saved record, as the listing and the grant do.

**Test.** `test_an_explanation_shows_no_cap_that_is_not_yet_saved` in `tests/protocol/test_home.py`.
