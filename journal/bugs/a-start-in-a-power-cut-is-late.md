# A start that a power cut interrupted was late

**Found by** `make test`, in the run of a busy valley on 60 real relays.

**How it showed.** A start was sent 0.85 s before a power cut, and often had no answer 14 s after the relays were back: in 8 of 12 runs on a busy machine. Once the audit said that it "was admitted with no grant".

**Causes.** The start had never been saved, so it was not [one that may have been shown](listed-and-then-refused.md). A trace of every guard on its path showed three things.

1. **Its home owed air for a relay that was out of range.** The two had heard each other for a few seconds, long before. The home kept that relay's base load on its disk for good, and after a restart every saved figure is a [debt](debts-kept-starts-waiting.md).
   Only the debtor can say that its links have not faded, or that its streams are back, so every start at that home waited for the full 11.8 s. It depended on timing, because the figure for the start's own channel was only noted if a poll arrived just after the radio had lost its sender.
2. **The count that repays the other debts took 4 s,** where it needs 1.4. Relays that have all just started are short of processor time, so they send in turns, and each of the nine steps waited for a turn.
3. **The library returned `ok` before it had reported a grant.** It holds back the grant in a slow home's answer until its subscription begins, and `start` stopped waiting for that 9.5 s after it was called. An outage had used that time up.

**Fix.**

1. A neighbour's figure is saved only while the neighbour is in range on that channel. Its links conflict with ours only for that long.
2. The count's messages wait for no turn.
3. `start` always waits for that first grant, which takes 2.9 s at most.

**Measured.** The answer is due at 32 s. With 60 relays on four cores of a busy machine, eight runs of eight passed, and it came at 28.5 to 29.3 s.
With 120 relays and about four other busy processes on those cores, six runs of eight were still late, by up to 2.3 s. In the two that were traced no debt ran its full time, but the count and every hop were slow.

**Cost.** A write when a neighbour with streams leaves the range, and one when it returns. A relay that takes turns sends the count's messages in four copies, and not two. At a starved home, `start` may return up to 2.9 s after the answer, even if that makes it late.

**Limits.** A power cut within about 7 s of a neighbour's leaving still finds its figure on the disk.

**What failed.** Announcing a waiting start's base budget meanwhile saves a round of 0.7 s. But that raises its links' base loads, which later faults turn into debts, and a chaos run's start then took 20 s.

**Weighed, and not built.** A link's base load is owed at both of its ends, and this start would have fitted beside it if it were counted once. The saved figures do not say which part two debtors share.

**Tests.** `test_after_a_power_cut_nothing_is_owed_by_a_relay_that_had_gone_out_of_range` and `test_relays_that_are_short_of_processor_time_repay_their_debts_without_waiting_for_turns` in `tests/protocol/test_reopening.py`,
`test_a_start_that_has_taken_long_still_returns_only_with_its_slow_homes_first_grant`, and `test_a_busy_valley_keeps_every_promise_through_a_fade_and_a_power_cut`, which again excuses nothing.

## A regression of that fix

**Found by** a tester of the fix. A neighbour left the range, came back while this relay was off, and was down or unheard at its restart. Nothing was saved of its base load, so a start took its stream's air.

The figures of relays that are out of range are now saved apart, and are owed when the radio hears them again. At first they were dropped 12 s after a start, so a tester showed the same with one more restart. `test_so_are_those_of_one_that_came_back_into_range_while_we_were_off`, in `tests/protocol/test_reopening.py`, shows it.
A relay that has come back and died again before the restart is not heard, and then has no more protection than one that was never in range.
