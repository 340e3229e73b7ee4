# A gate for households

**The problem.** Most video, and every download, comes from apps that will never ask for air. A queue's order cannot protect a stream from them, since
a download on the next link takes the same air. They must be shaped where they enter the mesh.

**A gate is only a sender.** It counts, starts, caps and stops, through the API, and the relay shapes. A gate with queues of its own would have shaped
twice. The one thing that it does to packets is to hold those with no grant to the light share, and that is under a 10 s lease in the kernel, so that
its death, or its relay's, lets traffic flow.

**A base layer of 1 kbps.** No start may evict anyone, so a real base layer for each download would get viewers refused, whatever its priority. With a
token base, a household that is priced out simply has the light rate.

The rest was found on [the mesh that carries packets](a-mesh-that-carries-packets.md). Each row is one run, and later rows build on earlier ones.

| | VMAF, mean | call's p99, ms | downloads, Mbps | least share of a grant |
| --- | --- | --- | --- | --- |
| first try: everything in the best-effort queue; light rate 400 kbps, light share 5% | 58.2 | 257 | 10.0 | 96% |
| instead, households' bulk in the background queue (not kept) | 50.6 | 355 | 9.7 | 89% |
| instead, small UDP in the voice queue, toward the household only | 56.1 | 246 | 9.3 | 92% |
| and in both directions | 51.3 | 135 | 6.9 | 83% |
| light rate 200 kbps, and a curve that starts there | 51.8 | 69 | 6.7 | 71% |
| RTS/CTS on the radios; a burst and a queue of 0.25 s for each stream | 54.7 | 124 | 9.1 | 90% |
| light share 15%; a queue of 0.1 s; 0.25 s of credit in the origin's pacer | 60.0 | 61 | 8.6 | 80% |
| light share 25% | 58.6 | 77 | 7.7 | 99% |

- **We expected the background queue to protect the call. It made things worse**, in both directions, and we did not find out why.
  `experiments/households-in-background.patch` puts it back on `26445f0`. The voice queue took the call's worst delay in a typical 3 s from about 200 ms
  to about 50. But it has to be marked where it enters, so each household's rooftop runs a gate too. Only UDP is marked, and not QUIC's acknowledgements.
- **The light rate is air that nobody pays for.** At 400 kbps, a household five hops away preferred it to buying 500. In the fade six of them did, the relays saw
  queues that no grant explained and lowered their capacities, and more households fell to the light rate. At 200 kbps all went on bidding.
- **Acknowledgements are not free.** With a small light share, the round trip over seven hops was 250 to 350 ms against a least of 40, and BBR's window, which follows
  the least, held it under its grant for 30 s. We had first suspected that it took our shaper for a policer; `ss` showed no such losses.
- **A cap can trap a player.** At 2.5 times a use of 350 kbps, the layer below the cap was 800, and the next rendition needed about 950. It is now 3.5.

**Size.** `experiments/households.py` has 3,000 households draw through one gate, 500 of them heavily, on three cores. All 500 had streams within 30 s, and none
stalled. The gate took 7 to 10% of a core and 73 MB. Its relay took up to 94% while the streams arrived, three quarters of that in planning, and 13 to 21% afterwards.
Run at low priority on an overloaded machine, the relay fell behind and its streams kept stalling. A gateway needs a core to itself.
