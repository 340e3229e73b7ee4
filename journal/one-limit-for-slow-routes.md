# One limit for slow routes

**The problem.** Three known wrong answers came from carrying streams on routes of 1.44 to 2.5 s one way: a cut was late by the excess (W19), a link that failed only in the stream's direction left it `active` for up to 13 s (W23), and a lossy route near 2.5 s stalled again and again (W26).
Each had been patched with rules for slow routes alone: faster heartbeats, a guess at the slowness upstream, and a second kind of `Route`. The home also learned a route's delay only once, when the path opened.

**The rule.** Every route carries its delay, and relays pass on a change of it. The home refuses a start over 1.44 s, holds an admitted stream to its base layer up to 1.85 s, and stalls it beyond that until the route takes under 1.65 s.
What a hop's round trip takes beyond 360 ms counts in full toward the home, because no relay can tell a queue on one side from a slow link.
On a slow hop, a relay that misses a heartbeat from upstream dates its pulses from the last datagram that it heard. Late pulses are forgiven only as far as an answered poll proves them younger.

`LongRoute` and the doubled heartbeats are gone.

## The options

| option | result |
| --- | --- |
| Only let a lease begin with 1 s left, in place of 0.45 s | 13 tests of slow routes failed. A running stream would still have gone on along a route that had slowed, so W19 stayed. |
| Stall every admitted stream over 1.44 s | Not built. Between 1.44 and 1.85 s the guard's own preemption is still in time, so the stall would take a base layer that fits for no reason. |
| Date every pulse from the last datagram heard, on all hops | It ended the one-way case, but stalled streams within the promised conditions. See the table. |
| The same on slow hops only. A quick hop behind a slow one counts as further from the home, and so gets every heartbeat | **Chosen.** |

Runs of 60 s with at least one stall on a whole route, of 30 seeds, in simulation:

| hops, delay, loss | before | dated on all hops | and every heartbeat on lossy hops | chosen |
| --- | --- | --- | --- | --- |
| 4, 150 ms, 50% | 0 | 12 | 4 | 0 |
| 6, 170 ms, 30% | 1 | 18 | 8 | 1 |
| 6, 180 ms, 5% | 0 | 3 | 3 | 0 |
| 4, 260 ms; 2, 420 ms; 1, 780 ms; each 5% | not run | not run | not run | 0 |

The chosen rule sent as many datagrams as before in the first three rows.

## Wrong guesses

- A laggard's time covers its whole route, so naming the relay once charged it 180 ms for each hop beyond it, and 16 quick hops stalled. It now has a name for each length of route.
- Three tests of bursts, which have no margin, failed by 0.2 s once every route carried its delay. The first guess was extra updates in ordinary jitter, and the second extra polls, but taking out either changed nothing. One came from three more bytes in each route, so a route now carries its delay only if the path could be too slow. One counts calls, and failed for a few more of those. The third had a real cause, which only a comparison of all datagrams showed: a relay took a flow that ended at it for a sign of slow hops upstream, and sent other flows' pulses in four copies. Those tests still have no margin, and the known issues say so.
- The median of five round trips lags a growing queue by about 0.7 s. With a queue that grows by 0.15 s each second, the stall came after 3.4 to 3.7 s. Judging a slow hop by its last round trip brought five of those six cases under 2.1 s.

## What it costs

Routes of 1.44 to 2.5 s took starts before, and now refuse them. So do a lone hop of over 810 ms, three of over 330 ms and eight of over 195 ms. The gate and the origin serve such viewers unmanaged.

## What is left

- While a queue toward the home grows past 2 s, one of three cuts was reported after 3.44 s. It keeps its expected failure.
- Sixteen hops that slow from 80 to 110 ms each were noticed after 14 to 32 s, and those that slow to 115 ms after 5 s. In 24 runs with a fade at the far end during that time, the cut took 1.56 to 1.66 s, so none was late.
- A queue before the cut delivers the stream for its own length. The stall comes within 3 s of the last packet's arrival, and up to 3.7 s after the cut.
- W28, a cut behind long queues that real processes reported as `preempted` before `stalled`, was not traced.
