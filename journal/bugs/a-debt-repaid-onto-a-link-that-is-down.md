# A restarted guard repaid its debt with a seat on a link that was down

**Found by** a tester of the fix for [seats on a link that is down](seats-on-a-link-that-is-down.md).

**How it showed.** A link was down for 7 s, and its guard restarted or was paused meanwhile. A start on a rival link got its `ok` after 4.7 s, and the stream was preempted when its link came back.

**Cause.** The link's last capacity was only in memory. The stream came back to the guard, which repaid its debt, but its seat was on a link with no capacity, past or present, and so counted nowhere.

**Fix.** A relay does not repay while it has a seat on a link that has been down ever since its start.

**Cost.** If the link stays down, the debt runs its full 12 s, and so do those of restarted relays downstream.

**Tests.** `test_on_a_link_that_is_down_while_its_guard_restarts` and `test_but_it_lapses_if_that_link_stays_down`, in `tests/protocol/test_seats_through_outages.py`.
