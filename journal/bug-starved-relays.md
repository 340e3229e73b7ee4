# Starved relays refused starts that fit, and stall streams

**How it showed.** Among 60 relays that take 8 ms for every event, four starts were refused as unreachable, one at a load of 4%, and 25 streams stalled on whole routes.

**Cause.** The busiest relay gets more events than it can handle, so its steps grow to 3 s. Its neighbours take it for dead. It then started afresh, and forgot to send in turns.

**Fix.** For 10 s after a relay or its neighbour was swamped, a break there tells a start to ask again, and does not refuse it. A swamped relay keeps its turns when it starts afresh. With 5 s, one start was still refused.

**Cost.** A start across a relay that has really died while it was swamped is refused up to 10 s later.

**Still open.** The stalls, and late answers. A relay that is silent for seconds cannot be told from a dead one, and a sender must stall within 3 s of a death. Only less work for each event would help.

**Tests.** The tests of starved relays in `tests/protocol/test_slow_relays.py`. The one at 8 ms that allows no stall is expected to fail.
