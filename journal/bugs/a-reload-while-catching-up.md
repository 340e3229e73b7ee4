# A firewall reload left a home that was catching up without its table

**Found by** a tester of the fix that drops a crashed home's streams while it catches up, which caused it.

**How it showed.** After `nft flush ruleset`, the table stayed away for as long as the home waited for a neighbour, and households' forged marks entered the mesh.

**Cause.** To keep the chain that it had inherited, the relay added its other chains one by one, without their hooks. In a new table, the hooks could then not be declared.

**Fix.** Each chain is added with its hook.

**Test.** `test_a_home_that_is_still_catching_up_puts_its_table_back_after_a_firewall_reload`, in `tests/radio/linux/test_rules.py`.
