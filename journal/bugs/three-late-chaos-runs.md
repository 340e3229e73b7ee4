# Three chaos runs were late

**Found by** chaos runs 50009413, 50009766 and 50014187. They are open, and no fix has been tried.

- **50009413.** A recovered stream that nobody had followed resumed 14 s after its route was whole. A relay on its route came back with an old disk, which named a busy neighbour that was no longer in range.
  Nothing could repay that neighbour's debt, so it lasted its 11.8 s, and such a stream must leave what is owed.
- **50009766.** On hops of 400 ms, a guard preempted a stream and dropped its packets. The next relay upstream crashed 0.35 s later, with that news. The sender was told `stalled` 2.9 s after the crash, and so 3.2 s after its packets had stopped.
- **50014187.** Three starts were answered after 12 to 13 s, among relays that kept finding and losing each other. Each such change holds raises up for a round trip. We did not trace it further.

**Test.** `test_a_run_that_was_late_is_in_time` is an expected failure.
