# An empty disk passed for a gateway that has no neighbours

**Found by** a tester of the operator's tools.

**How it showed.** A home lost its disk while its neighbours' relays were stopped, or it came back with an old key. Their routers answered pings, so it confirmed starts and stops on its own disk alone. A second lost disk undid them. After ten minutes it would also have denied its earlier streams.

**The cause.** The home took an empty roster for proof that it had never had a neighbour.

**The fix.** An empty disk works alone only if the operator has said `--new` or `--trust-disk`. Setup says so.

**The cost.** A gateway that really has no neighbour serves no stream after a lost disk until it gets `--trust-disk`.

**The test.** `test_an_empty_disk_whose_neighbour_is_off_does_not_pass_for_a_gateway_alone` in `tests/protocol/ledger/test_unheard_neighbours.py`.
