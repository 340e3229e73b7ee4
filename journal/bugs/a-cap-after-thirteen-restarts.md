# A spare box's cap was lost after it had restarted 13 times

**Found by** a tester of [the spans](twelve-restarts.md).

**How it showed.** A stream was capped at its home, and then at a spare box, which restarted 13 times. After the merge it had the first cap.

**Cause.** `merge._amended` took a cap only if the copy surely had the ledger's cap, and the ledger surely lacked the copy's. Neither can be known of a dropped term.

**Fix.** When the stamps leave that open, the cap with the higher number wins, as it does within one history.

**What was not done.** The copy's cap is not dated by its number, since a sender may have got the number in an earlier incarnation, and the ledger would then seem to lack a cap that it has.
A cap that release 1.0.0 saved has no number, so the new rule does not replace it.

**Tests.** `test_a_spares_cap_replaces_an_earlier_one_however_often_the_spare_has_restarted_since` and `test_a_cap_under_1_0_0_is_not_replaced_by_one_from_before_the_rollback`.

**What failed.** On the merge's functions alone, a tester found that the first version let a spare's earlier cap undo the home's later one, once the home had restarted 13 times, since a spare's numbers are always higher. The home's cap is now dated by its own number first (`test_a_homes_cap_outlasts_an_earlier_one_of_a_spare_however_often_the_home_has_restarted_since`).
On real relays, that tester's story still loses the home's cap, as it did before this fix. It is the known issue that the earlier of two conflicting caps may win.
