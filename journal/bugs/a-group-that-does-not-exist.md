# A group that does not exist

**Found by** a tester of the fix for [two names with one hash](two-names-with-one-hash.md).

**How it showed.** A stream that ran between the links of two namesakes was preempted for about 7 s, until one of them changed its tag. No real group was over 80%.

**The cause.** Its guard took the two links for links with a common end, and so for one group with its own.

**The fix.** A guard that has both relays' lists of neighbours gives each link to the one that hears the link's other end (`ToldApart` in `linkstate/clashes.py`), and finds its groups from that.
Putting off the preemption, as is done for a refusal, would have let a real overload last for as long as the clash.

**The test** is `test_nobody_is_preempted_by_a_group_that_exists_only_if_the_two_are_one`.

**What is left.** A receiver's view has one entry for each tag, so it merges the two lists. A guard that knows of the two links only from there cannot tell them from two links of one relay, and still preempts.
Mending that takes a new kind of entry in the view.
