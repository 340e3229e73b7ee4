# A full disk held households to the light rate

**Found by** the survey of `60a44b9`.

**How it showed.** While the gateway's disk was full, a household got 100 to 140 kbps on a link of 100 Mbps.

**The cause.** The gate renewed the light rate's lease while the relay was `ready`, although it could start no stream.

**The fix.** The relay's status has `disk_failing`, and the gate lets the lease run out while that is true. Households are then not managed at all, as when the relay is dead.

**The test.** `test_households_are_not_held_to_the_light_rate_while_the_gateways_disk_is_full` in `tests/gate/test_gateway.py`.
