# Calls lost their priority while a gate's home had no room

**Found by** a tester of the fix for [a gate that fills the memory of stops](a-gate-fills-the-memory-of-stops.md), which caused it.

**How it showed.** While a gate's home listed 6,500 records, calls lost their EF mark and waited behind their households' downloads. On a 3 Mbps link the median delay was 150 ms, or 4 s for a household with no stream, and up to 37% were lost.

**The cause.** The gate let its lease run out, so that nobody was held to the light rate. The rule for small packets was under the same lease. A failing disk had the same effect.

**The fix.** Small packets have a lease of their own, which the gate renews whenever its relay is ready.

**The tests.** `test_small_packets_still_go_first_while_the_home_has_no_room_for_a_gates_streams` and `test_a_call_is_marked_under_a_lease_that_slows_nothing`.
