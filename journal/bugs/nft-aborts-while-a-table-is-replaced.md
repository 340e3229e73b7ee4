# nft can abort if it lists a table that is being replaced

**Found by** a full run of the tests. `test_rules_come_back_after_their_table_is_flushed` polled `nft list ruleset`, which died on an assertion in `binop_adjust_one`.

**Cause.** A race between the listing and the relay's replacement of its table. Of 3,667 listings beside a flush every 0.3 s, four aborted. Of 3,767 with no flush, none did. Probably nft pairs the new rules with the old sets. Whether earlier rules had the same race was not tried.

**Fix.** The harness reads an aborted listing again, at most twice. Rules that cannot be listed at all still fail every test that lists them.

**Still open.** An operator's own listing can meet the same race.

**Test.** That test, which is unchanged. Nothing tests the harness's second reading.
