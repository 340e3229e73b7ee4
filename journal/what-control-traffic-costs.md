# What control traffic costs

**The problem.** Three cost targets were missed. The busiest relay sent up to 181 kbps on `evening` (goal 150) and 434 on `hubs`
(goal 300), and the mean relay of an emulated `thousand` took 1.82% of a core (goal 1.5%). No promise may be weakened to meet them,
and no slack given up.

Each figure below is from one run. `picture` is against the linear bound, which reads a little low, and moves by about 0.001 between
runs that differ only in their luck. Processor time is from emulated valleys of 60 relays and 60 streams, drawn like `thousand`. The
machine was busy, and the same code gave 1.68% and 1.81% a minute apart, so only runs made side by side are compared.

## Where it went

**Bytes.** The busiest hub of `hubs` (seed 3) sent 405 datagrams a second, of 111 bytes on average. Envelopes and headers were 47% of
that, and rows 22%. About 30% of its bytes over a whole run fell in the first 12 s, when every stream starts.

**Processor.** A relay took in 72 datagrams a second, 32 of them copies, woke 42 times for alarms of its own, and made 4 plans. Planning was about a quarter
of its time; the rest was spread thinly along the path from the socket to the atlas. A Python process that only sleeps and wakes spends
42 µs on each wake here.

We expected the four copies of urgent news to be the main cost of both. For bytes they nearly are: with no copies of anything, a small
valley sent 45% less. But it took only 11% less processor time.

## Bytes

The busiest relay, in kbps, on seed 3. Other parts of the protocol changed between the groups of rows, so compare within a group.

| design | `evening` | `hubs` | `picture` | kept |
| --- | --- | --- | --- | --- |
| before (`8f615bd`) | 178 | 454 | 0.956, 0.967 | |
| deflate, known epochs left out, circulars, and spans as differences | 137 | 301 | 0.955, 0.967 | yes |
| and a poll rides with the board's news | 137 | 302 | 0.956, 0.967 | no |
| that, and rises under 10% wait for company | 137 | 308 | 0.954, 0.967 | no |
| that, and lazy rows are left out of urgent copies | 141 | 302 | 0.955, 0.968 | no |
| that, and falls under 10% go twice | 134 | 264 | 0.954, 0.967 | no |
| | | | | |
| before (`47a89f1`) | | 302 | 0.963 | |
| heads that the reader learns anyway are left out | | 285 | 0.965 | yes |
| and whole boards go to new subscribers in one letter | | 285 | 0.964 | no |
| | | | | |
| before (`84dd71f`) | 120 | | 0.959 | |
| a path's price is passed on at 13%, not 6% | 115 | | 0.959 | no: too little to be worth staler bids |

**Deflate** was the largest gain, and the smallest change. We had meant to give links short names on the wire, which needs a table at each
reader, and an urgent fact could not be read until its name had come. But a long letter repeats its links, and zlib finds that out with no
state at all. On the recorded letters of the two busiest relays:

| deflated above | 60 bytes | 100 | 150 | 250 |
| --- | --- | --- | --- | --- |
| saved on `hubs`, `evening` | 23%, 16% | 21%, 15% | 20%, 13% | 16%, 8% |
| of the letters on `hubs` | 43% | 23% | 14% | 7% |

It costs the writer about 20 µs a letter. A letter is inflated only after its MAC is checked, and to no more than a datagram.

**The epoch** is 8 bytes that every reader already knows. It is still under the MAC, all of it, so a recording from another life is refused as
before. It is spelt out until each reader has addressed a letter to it. One thing is new: a stranger can make a relay poll a neighbour
that it has not verified yet, at most five times a second. Before, that took a recording.

**Circulars.** A hub passed each hidden link on to each of its guards separately, which is quadratic. One feed shared by all its guards would
end that, but a guard that rejoined would have shown stale rows, and its echo would have hung on two feeds. Instead each guard keeps its own feed, and
spans that happen to have the same entries share a letter. On the recording that more than halved the views' bytes on `hubs`, and took off a seventh
on `evening`. We do not bundle *different* acks, pongs or flows for several readers. That would lower the figure, but Wi-Fi sends a
multicast slowly and never retries it, so it would not save air.

**What failed.** Small rises gained nothing by waiting, and nor did rows by staying out of the copies. We guess that the first mostly shared a letter
already, and that the second lost to extra headers and repairs, but traced neither. A poll that rides with the news saved 3.5% of the datagrams received and no bytes. It also
blinded the test of the trap of three links, which holds up budgets while polls get through, so we took it out.

**Small falls sent twice** do save 13% at a hub, and no run suffered. We still refuse them. At 5% loss one pair in 400 is lost, against one four in
160,000. Even in a roomy group the fall matters if another link drops just after it, for the first cut is then too shallow, and on eight hops there is no time for a second.

## Processor

The mean relay, in percent of a core. Each row was run side by side.

| change | before | after | kept |
| --- | --- | --- | --- |
| alarms that have become moot are cancelled: 42 wakes a second become 21 | 1.86 | 1.79 | yes |
| the emulated radio reads its socket less often; less work for each letter (with the riding poll) | 1.78 | 1.68 | yes, without the poll |
| a group that cannot limit the guard's own streams is not shared out; no poll of the relay after a mere copy | 1.65 | 1.59 | yes |
| copies go back to back | 1.71 | 1.65 | no: one burst of noise would take them all |
| plans every 0.3 s, not 0.15 | 1.47 | 1.41 | no: `picture` 0.9577 against 0.9594 |
| plans for bids and capacities every 1 s, not 0.5 | 1.47 | 1.43 | no: `picture` 0.9583 |
| a path's price is passed on at 13% | 1.47 | 1.47 | no |
| a `timerfd` in place of the loop's timers (µs a wake, in a bare loop) | 62 | 59 | no |

Halving the alarms gained 4%, where we had hoped for three times that. Seven plans in eight change no offer, and three quarters of the work of sharing
out was for groups that nobody waited for and that had room. `Crowd.has_room` tells that from the links' sums.

We did not let the emulated radio merge copies or round their times of arrival. The figure would fall, and a real relay would gain nothing.

## Why no promise is likelier to be missed

Every change of capacity, conflict, cut and break has the haste that it had, with as many copies, as far apart, to the same readers. A circular is lost to each reader
as its own letter would have been. Beats, probes and silence keep their times, and `has_room` spares only offers: cuts and evictions are worked out as before.

Three things do differ, and none lies on a cut's way. A lost letter of a board is noticed at that board's next letter, within 0.35 s, and no longer at a flow's letter in between.
A relay that has just restarted cannot read letters that leave out an epoch, so it polls; it was sent whole boards after that in any case. And a relay measures a pause from its next alarm, which
is now a real one, at most a beat away, as it always could be.

At 5% loss and 160 + 20 ms, seed 3, `evening` and then `hubs`. No promise was broken.

| | `reaction_s` | `picture` | busiest relay |
| --- | --- | --- | --- |
| before (`8f615bd`) | 0.90, 0.85 | 0.954, 0.965 | 232, 593 |
| alarms, envelope and circulars (with the riding poll) | 0.70, 0.85 | 0.954, 0.964 | 169, 405 |
| holds raised from hop to hop (`6a1f57c`) | 0.90, 0.90 | 0.956, 0.963 | 157, 395 |
| `has_room`, and prices kept through outages (`47a89f1`) | 0.85, 0.85 | 0.957, 0.961 | 163, 394 |
| heads left out | 0.90, 0.85 | 0.956, 0.961 | 158, 390 |

## Where it stands

At `94f7874`, which also has other changes to the protocol; seeds 1, 2 and 3; no promise broken.

| | before | after | goal |
| --- | --- | --- | --- |
| `evening`, busiest relay | 122, 123, 181 | 87, 83, 120 | 150 |
| `evening`, mean relay | about 9 | 5.8, 6.4, 6.2 | 12 |
| `hubs`, busiest relay | 361, 363, 434 | 236, 251, 287 | 300 |
| 60 emulated relays for 120 s, percent of a core, against `8f615bd` | 1.71, 1.64, 2.14 | 1.45, 1.34, 1.79 | |

That is 16 to 18% less processor time. It would put `thousand` at about 1.5%, on the line, but that is an estimate: [results.md](results.md) has what was measured.

A hub of 160 busy spokes on one channel, at 5% loss, sends 800 kbps, where [it once sent 1,372](protocol-review.md); one of 80 sends about 400. Much of that is seats sent again
for spokes that missed them. Each spoke still mirrors the whole board and plans for the whole group, so the processor time of a hub's spokes, taken together, is still quadratic.
