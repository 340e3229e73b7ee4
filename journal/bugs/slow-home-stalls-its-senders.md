# A slow home stalled hundreds of streams on whole routes

**Found by** the survey of `60a44b9`.

**How it showed.** With 30% of a core and 1,000 starts, a home had 258 to 1,358 stalls a run (`experiments/starve_a_home.py 0.7`), and answered late.

**Cause.** Every stall was the sender's own. A busy home's event loop turns about ten times a second, and took one order from a WebSocket and one new connection in each turn. A sender stalls itself unless its
subscription is answered in 1.05 s, and then sends more orders. Subscriptions also waited behind starts, and a full garbage collection could outlast the senders' timeout.

**Fix.** A turn takes up to 1,024 orders and 32 connections. Subscriptions have their own queue. A home that is behind sends heartbeats every 0.1 s, and makes a full collection only every two minutes.

**Result.** No stall in the last five runs at 30%, with 31, 0, 0, 0 and 3 of 1,194 answers late. Of eight earlier runs on a busier machine, two had the stalls that are still open, and up to 378 answers were late.

**Cost.** A busy home took up to 61 MB, against 37.

**A second reader** ran the three real-time tests that first showed it, and they pass.

**Still open.** [A slow subscription](a-slow-subscription-stalls-a-new-stream.md) is mended only in part, and answers are still late in some runs.
The stalls of about 100 running streams have not been seen since [heartbeats stopped queueing behind starts](heartbeats-queued-behind-starts.md): five runs of five had no stall, with 0, 11, 0, 22 and 0 late answers.
A far slower home still falls silent. In `test_a_burst_of_starts_at_a_starved_home_stalls_none_of_the_100_streams_that_run` an event takes 16 ms, so merely reading 100 requests takes 1.6 s.
Reading only 32 of them in a turn, as the daemon does with new connections, was tried in the simulator. Turns still took up to 1 s, and the streams stalled.

**Tests.** `tests/daemon/test_busy_home.py`, and the first in `tests/test_serving_under_load.py`. They count turns of the loop, because a test with steps of 0.8 s against a timeout of 1.05 s would fail on a busy machine.

## Sixty relays that take 8 ms for each event

The stall comes from a hub with 19 neighbours. At the longest turns they send it 74 datagrams a second, which take 60% of its time merely to take in. So each long step makes the next longer: 0.74, 0.79 and then 1.07 s.
[A patch](../experiments/fewer-datagrams-to-a-starved-relay.patch) sends such a neighbour at most one ordinary datagram in each of its steps. Over 12 seeds, late answers fell from 85 to 54 and the longest step from 2.3 to 1.3 s. The same one seed still stalled, so it is not merged.

That stall is mostly [mended now](../slow-relays-and-second-boxes.md#fewer-probes-to-a-starved-relay).
