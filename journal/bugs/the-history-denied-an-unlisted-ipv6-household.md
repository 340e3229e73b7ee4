# `why --at` denied an unlisted private IPv6 household

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The gate had recorded it, and the history had no such household.

**The cause.** The gate counts its /64, and the relay asked for its /128.

**The fix.** The relay names it as the gate does.

**The test.** `test_an_unlisted_private_ipv6_household_is_named_as_the_gate_counts_it`.
