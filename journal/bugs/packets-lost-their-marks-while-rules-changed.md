# Packets lost their marks while the rules changed

**Found by** a third reader of the fix for [the valley test](valley-test-failed-now-and-then.md).

**How it showed.** A sender sent base packets as fast as it could through 590 changes of grant and thinning. Of 1,394,161, none was lost, but 2,996 left without their mark, as traffic with no grant.

**The cause.** Each change deleted the classifier's table and made a new one. That is one transaction, but packets missed their stream's rule for about 40 microseconds around it.

**The fix.** The table and its hooks now stay, and a change flushes and refills them. Only a run's first load, or one after a failure, replaces the table. It costs nothing.

**What is left.** In the same trial 11 packets of 638,047 still lost their mark, which is under half a microsecond of each change. They are probably those that are inside the old rules as the kernel commits. The small tables for the border and for demotion are still replaced whole.

**The test.** `test_a_change_of_rules_keeps_the_table_and_its_hook` in `tests/radio/linux/test_enforcer.py`.

**Fixed in 2.0.** See [rules that do not change](../rules-that-do-not-change.md).
