# A debt under an old tag

**Found by** a tester of the fix for [two names with one hash](two-names-with-one-hash.md).

**How it showed.** With no fault, the start that first revealed a clash of tags was answered after 20 s.

**The cause.** The relay that takes a random tag starts afresh, and owes its old base load until its streams are back. That debt stayed under the old tag, while the relay reported its return under the new one. So the debt had to lapse.

**The fix.** The relay and its neighbours move the debt, and the saved capacities, to the new tag.

**The test** is `test_the_start_that_reveals_a_clash_is_answered_in_time`.
