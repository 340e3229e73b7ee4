# A start was squeezed in beside a silent relay onto which a stream had been rerouted

**Found by** a tester of the fix for [a fade that nobody saw](a-fade-that-nobody-saw.md).

**How it showed.** Two rival links lost each other's datagrams while one was idle. A stream with a base load of 80% was then rerouted onto it, and a start of 30% was admitted on the other.

**Cause.** A silent neighbour with no streams was left only a share of the air. Its starts keep to that share, but admitted streams are not held back.

**Fix.** Such a neighbour now holds every start for the first 40 s of its silence. It does not if it is faint, or if it has told us that it hears only relays with which we are in touch, since we would see any stream on its links through them.

**Cost.** A start waits about 43 s beside nearly any relay that has just died, and no longer only beside one that had streams. Lossy Wi-Fi pays too, since its neighbours often fall silent for a while.
[The village with a crash](faint-neighbours-stop-starts.md) was run once before this fix and [the longer wait](a-fade-late-in-a-loss.md), and once after both. Most of its relays hear the dead one, for over half of the run.

| | before | after |
| --- | --- | --- |
| wanted time that was served | 79% | 48% |
| median start, s | 4.6 | 11.8 |
| slowest 1% of starts, s | 43 | 58 |
| of the 19 starts of the first 2 s, answered within 10 s | 13 | 7 |

Most of that was won back by [asking other relays](a-dead-relay-held-up-every-start.md).

**Limit.** A relay may find a new neighbour in the silence.

**Tests.** `test_no_start_is_squeezed_in_beside_an_idle_rival_onto_which_a_stream_is_rerouted_in_the_silence`, and the three after it.

## What was tried

Holding the rerouted stream to its share was weighed. A relay's death is the usual reason for a reroute, so that would stall admitted streams for 40 s after an ordinary fault.

We also held starts beside a neighbour that has not spoken since our own restart. That mends [the old disk on an emulated radio](silent-neighbours.md#what-is-still-open) too.
But an emulated radio hears dead relays for good, so each restart or long pause beside one then stopped all starts for 40 s, however long ago it had died. That broke twelve tests of the ledger's times, and was taken out.
A rooftop needs no such rule: it does not hear the dead, and leaves all the air to a live neighbour that has yet to speak.
