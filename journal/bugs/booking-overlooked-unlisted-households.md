# Unlisted households took seats for which no room was kept

**Found by** a tester of the operator's tools, and one of the stated limits.

**How it showed.** Six seats of 4 Mbps were confirmed on 10 Mbps, where only two households were listed.

**The cause.** The gate counts any private address as a household, and the booking counted only the list and the pools.

**The fix.** A link has room for every seat if its prefixes hold any private or pooled address that is not listed. A way that crosses one channel twice now counts twice for each seat, which a comparison with a plain count also checks.

**The test.** `test_a_link_has_room_for_every_seat_if_an_unlisted_household_may_be_behind_it` in `tests/daemon/test_judged_bookings.py`.
