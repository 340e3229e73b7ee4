# Calls lost half their packets on shared air

**Found by** a tester of the gate, with real packets.

**How it showed.** Calls of 1.5 Mbps, with equal shares of 2, lost 53% on a `channel` and 22% with `half_duplex`.

**Cause.** A link's part of the air followed only its households that moved bulk, so that acknowledgements would not count.

**Fix.** Each call claims its own rate with its household's weight, a tunnel counts as bulk, and acknowledgements come off first. Those calls now lose nothing. Deep trees are divided by the same code.

**Test.** `gate/test_max_min.py::test_calls_within_an_equal_share_of_shared_air_lose_nothing`, and the random trees.
