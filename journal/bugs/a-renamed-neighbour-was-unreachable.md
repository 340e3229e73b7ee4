# A renamed neighbour was unreachable for 35 s

**Found by** a tester of the operator's tools.

**How it showed.** A relay was renamed as the troubleshooting guide says. For 35 s after it was ready, its neighbours refused every start through it as `unreachable`, and kept its streams stalled.

**Cause.** A route names its next hop by an address. The old name stays in reach for 40 s with the same addresses, and the first match won.

**Fix.** An address belongs to another neighbour once that one's latest proof is 4 s later than the holder's (`Interface.holders`), and routes are then looked up again.
Taking simply the latest proof would flip the routes at every beacon if two live relays had one address.

**Test.** `test_a_renamed_neighbour_takes_over_its_address_while_its_old_name_is_still_listed` in `tests/radio/linux/test_routing.py`.
