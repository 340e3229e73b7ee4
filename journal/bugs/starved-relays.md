# Starved relays stall streams on whole routes

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it shows.** Among 60 relays that take 8 ms for every event, about 25 streams stall on whole routes, and answers are late. [Starts are no longer refused](refused-for-a-short-silence.md).

**Cause.** The busiest relay gets more events than it can handle, so its steps grow to 3 s. Its neighbours take it for dead, and it starts afresh.

**Not fixed.** Keeping its longest turns when it starts afresh was tried, and left as many stalls. A relay that is silent for seconds cannot be told from a dead one, and a sender must stall within 3 s of a death. Only less work for each event would help.
[Bounding each step in time](heartbeats-queued-behind-starts.md) did not mend this case either. Most of such a step goes to taking datagrams from the socket, at 8 ms each, and they come faster than that.

**Tests.** The tests of starved relays in `tests/protocol/test_slow_relays.py`. The one at 8 ms that allows no stall is expected to fail.
