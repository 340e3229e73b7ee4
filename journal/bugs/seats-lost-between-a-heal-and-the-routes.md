# A start took a stalled stream's air between a heal and the return of the routes

**Found by** a tester of the fixes for seats.

**How it showed.** With a routing daemon, a partition of 5 s stalled a stream. A start on a rival link got its `ok` just after the heal, and the stream was preempted for good.

**Cause.** At the heal, a relay read the old path's `Open` again, before it had a route. It dropped the stream's orphan for the new flow, which had no link to sit on. The seats from there onward went with the orphan.

**Fix.** An orphan gives way only to a flow that goes on, or ends at that relay. Otherwise it gives up only its seat on the link back, since the hop upstream has that one again.

**Cost.** If the stream then takes another path or is stopped, that orphan stays until it lapses, like any other.

**Limits.** A relay that has a route again replaces its orphan even if a later relay has none yet. No test shows that, since the simulator's routes all return at once.

**Tests.** `test_between_the_end_of_a_partition_and_the_return_of_the_routes` and `test_when_a_paused_relay_wakes_without_a_route`, in `tests/protocol/test_seats_through_outages.py`.
