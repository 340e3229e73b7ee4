# Chaos let a home excuse its own wait

**Found by** a tester of the fixes to the ledger, with a planted bug.

**How it showed.** A home that named only three of its five neighbours as voters never answered a start after two had died. Chaos listed that as a wait for the dead, which an earlier rule would not have done.

**The cause.** That rule looked only at the scenario. It had been replaced by one that reads the voters from the disks, which is stricter in some runs, but believes the home.

**The fix.** Both rules must allow a wait (`chaos/dead.py`). The earlier one is back unchanged.

**Test.** `test_a_home_that_names_too_few_voters_does_not_excuse_its_own_wait`.
