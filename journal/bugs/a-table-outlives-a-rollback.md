# A table outlived a rollback, and cleared base layers' marks

**Found by** a tester of the operator's tools.

**How it showed.** A shaping relay crashed, and was rolled back to 1.0.0. Base packets then lost their marks there, until a reboot.

**Cause.** The rules that check neighbours' marks had a table of their own, which 1.0.0 does not know.

**Fix.** They share `inet airfare_demotion`, which 1.0.0 replaces when it starts. Removing the table from the service's unit or the package's scripts would have missed relays that are run in other ways.

**Tests.** `test_a_crashed_relay_leaves_only_tables_that_release_1_0_0_replaces`, in `tests/radio/linux/test_rules.py`. Three older tests look for the same rules in their new table.
