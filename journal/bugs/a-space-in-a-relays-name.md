# A space in a relay's name switched a safety rule off

**Found by** a tester of the ledger, on real processes.

**How it showed.** While "old mill" and "east ridge" were off, a new neighbour confirmed a start, which an old disk at the home then hid. With hyphens in the names, the start waited.

**The cause.** The roster has placeholders for neighbours whose names are unknown. Three rules took every name with a space for one, but the configuration allows spaces.

**The fix.** `Member.is_a_placeholder` is the one test. It matches only the two forms that stores contain, and never a relay that has reported, since that has a copy's id.

**The tests.** The test of names in `tests/protocol/ledger/test_reused_names.py`. The model's neighbours now have names with spaces and a slash, and one is called `unnamed 7`.
