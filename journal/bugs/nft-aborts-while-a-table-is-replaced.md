# nft can abort if it lists a table that is being replaced

**Found by** a full run of the tests. `test_rules_come_back_after_their_table_is_flushed` polled `nft list ruleset`, which died on an assertion in `binop_adjust_one`.

**Cause.** A race between the listing and the relay's replacement of its table. Of 3,667 listings beside a flush every 0.3 s, four aborted. Of 3,767 with no flush, none did. Probably nft pairs the new rules with the old sets. Whether earlier rules had the same race was not tried.

**Fix.** The harness reads a listing again, at most twice, if it aborted on that assertion. Any other failure is an error at once. Rules that cannot be listed at all still fail every test that lists them.

**Still open.** An operator's own listing can meet the same race.

**Test.** That test, which is unchanged. `tests/lab/harness/test_namespace.py` tests the second reading.

## A listing can also repeat and skip elements

`test_against_the_programs.py` once saw an element twice. Just after 5,000 elements were added, 6 of 49 first readings by netlink had 5,000 rows, but only 3,720 to 4,470 distinct ones. No second or third reading did.
The likely cause is that the kernel resizes a set's hash table in the background. The test now compares a listing only once it has come twice in a row.
