# Trying to break the protocol

A second developer read the protocol against its promises, wrote a test for each suspicion, and called it a bug only when
the test failed. The tests are in `tests/protocol/`. Chaos had already run thousands of seeds, so this looked where chaos
does not: large sizes, an adversary in place of random loss, hostile members, and a radio that discovers its links.

## Bugs

| what broke | how it showed | cause | fix |
| --- | --- | --- | --- |
| overload, by a raise | hearing that flickers, under the adversary: 8 of 300 runs | A receiver passes on nothing that its guard says it hears. A guard that lost a neighbour before reading it was told of that rival by nobody. | Begin the round again; see below. |
| overload, by a raise | a conflict handed from one pair of relays to another: 3 of 400 | A read dropped the neighbour that was lost, and did not take in the one that was gained. | It does now. |
| overload for 2.3 s | `far_drop(40)`: 2 of 100 seeds | Two guards each left the cut to the other. A bid was doubted for 1 s, but it waits 0.3 s at each of three hops: one was believed at least 1.7 s after it was replaced. | Bids are doubted for 2.5 s. |
| overload for 2.2 s | `far_rivals(12)`: 3 of 240 seeds | A sender goes up at once and says so lazily. A cut that came in between seemed to cut nothing, so it thinned nothing and went home as one copy. | Judge a cut by what has been confirmed. |
| sessions lost | a home with an empty disk, its witnesses off, another neighbour on | A real radio knows no link to a neighbour that is off, so "every linked neighbour has no copy" was true too soon. The simulator knows every link. | Every linked neighbour keeps the witnesses' names. |
| sessions undone | `--trust-disk`, then the old witnesses return, then a restart | Their old copy had the higher version. | The home fences again above it. |
| a restart never ends | one witness of three with a full disk | It testified only after a sync, and the home waits for every live witness. Each letter also queued one more callback. | It answers a recall at once, marked unsynced. One callback a home. |
| a false refusal | odd ladders: 1 of 40 runs | Budgets were rounded up to whole kbps. On paper a start fitted, so nobody was cut; beside the budgets it did not. | Round to 1/4096. |
| a false refusal | a refused start, sent again with a lower base and the same `asked_at` | Guards judged it by the old ladder. | The ladder is part of a bidder's identity. |
| free air unused | every weight 0.001 | The price floor was absolute, so light streams stayed at their base. | On each link it is at most 1/256 of the stream's best slope. |
| no holds on a link | two relays that had met on more than 12 channels | A letter showed the first 12 boards, however stale. | Present channels come first. |
| a datagram of 1,442 bytes | 64-byte names, 32 layers, preempted | The saved session with its cause. | A shorter cause, and no heads beside the largest entries. |
| 9.7 Mbps of control | a hub of 160 at 5% loss | Nearly every datagram is missed by somebody, and each got its own repair. | One repair for all who asked: 1.4 Mbps. |
| a letter nobody can read | the hostile member: 30 of 2,500 runs | `max(0, True)` is `True`, so an ask was encoded as a boolean. Not seen in 200 runs of chaos. | An integer. |
| the daemon dies | falling rates or the last incarnation in a sealed letter; a ladder of 5e-324 kbps from a sender | A logarithm of nothing, and an overflow. | The wire refuses them; the logarithm is bounded. |

Three more were closed on reading, without a failing test first: the search for cliques recursed once for each member and
had no bound, a hostile route could grow past what the next hop can decode, and names on the wire were counted in characters
and not in bytes.

### The fix that was wrong

The first cure for flickering was to begin the round again at every loss of hearing. The adversary passed 1,000 of 1,000.
Then chaos seed 578 refused a start at a load of 0.14: hearing flapped faster than a round, so no round ever ended. I had
seen that risk on paper and judged it unlikely.

| rule | flickers | handed over | starts under fast flapping |
| --- | --- | --- | --- |
| none | 8 of 300 overload | not run | chaos 578 passes |
| every loss voids the round, and reads take in new neighbours | 0 of 1,000 | 0 of 1,000 | 5 of 5 fail |
| only steady neighbours void it; receivers pass on the others | 0 of 1,000 | 3 of 1,000 | 5 of 5 admitted |
| **that, and any other loss voids it once** | 0 of 400 | 0 of 1,500 | 200 of 200 admitted |

What was left is a conflict that changes hands unread in two rounds running; see [the last section](#two-doubts-taken-up-later).

The random adversary never sprang the trap of three links, in 1,100 runs with the bug planted. It needs polls to pass while
the boards beside them are lost, on all three links at once. A scripted adversary does that, and catches the planted bug.

## What held

- **The worked examples**, through real relays with 32 layers 8% apart. Rates 0.167, 0.453, 0.245, 0.528 for 1/6, 1/2, 1/4, 1/2, and
  prices 0, 1.97, 0 for 0, 2, 0. The chain: 0.132, 0.776, 0.419, 0.388, 0.776 for 2/15, 0.8, 0.4, 0.4, 0.8, and prices 1.23, 1.25 for 1.25.
- **Groups** equal networkx's cliques, on random graphs and at real guards while hearing shifts on three channels.
- **Holds**, in steady air, under the adversary: no overload in any run, before or after these changes.
- **Feeds**: no entry goes back, an exact mirror is the table at one instant, and one repair is enough.
- **Strangers**: damaged, forged and repeated datagrams leave the record unchanged. A recording revives no stream, whichever
  end has restarted or paused. Keys rotate with no change of rate.
- **A hostile member** who mutates its own letters: 1,500 runs with no exception, and nothing unreadable passed on.
- **The ledger**: a power cut with a kept, old or empty disk and one, two or three witnesses; replaced, dismissed and wiped witnesses.

## At full size

The scenarios are the functions of `tests/protocol/test_stress.py`, at 5% loss, 5% duplication and 160 + 20 ms, except the
last. None breaks a promise. CPU is for all relays and the simulator together, on a busy machine.

| scenario | simulated | CPU | reaction | start p99 | busiest relay's control |
| --- | --- | --- | --- | --- | --- |
| `far_drop(40)`; figures from 4 of its 100 seeds | 36 s | 1.2 to 1.9 s | 1.57 to 1.62 s | 4.3 s | 48 kbps |
| `far_rivals(12)`, 300 seeds | 40 s | | | | |
| `hub(160, 1)` | 22 s | 119 s | 0.18 s | 2.2 s | 1,372 kbps |
| `hub(160, 16)` | 22 s | 8 s | 0.18 s | 1.7 s | 757 kbps |
| `one_link(700)`, 3 seeds | 34 s | 2 to 3 s | | 2.3 s | 768 kbps |
| `odd_streams`, weights from 1e-6 to 1e6 | 42 s | 0.5 s | | | |

The fixes up to the first cure for flickering moved `picture` from 0.9683 to 0.9678 on an evening, and from 0.9673 to 0.9672 among hubs.

## Doubts

- A hub's cost is quadratic: each of 160 busy spokes mirrors the whole board, and plans for the whole group.
- With every weight at 1e-6, odd ladders reach 0.88 of the optimum. By its size, the loss is one layer that is 670 times
  flatter than its stream's best, which the floor still prices out. The promise holds by its allowance of one layer.
- A neighbour that was off whenever the home named its witnesses has no names to give.

## Two doubts, taken up later

A third developer tried to make them fail. Both did.

**A pong counted as a read on every channel, though the poll told of only one.** A relay could then take a neighbour to know that it
was busy when it did not. An adversary that for up to a second loses just the letters that would tell it, and lets the other channel's
polls through, overloaded a group in 121 of 200 runs. A poll now tells of every busy channel: 0 of 200. Counting only a board's own polls
would do too, but one letter may answer several, and each that was overlooked would cost a round trip.

**A conflict that keeps changing hands** needs no adversary. The old test changed hands about once a second, which is too slowly. Runs that
overloaded a group, at 5% loss and 180 ms:

| each pair hears the other for | as it was | believing one heard within 2 s | and answering it |
| --- | --- | --- | --- |
| 0.05 to 0.15 s | 55 of 200 | 1 of 200 | 0 of 1,000 |
| 0.1 to 0.2 s | 18 of 200 | 5 of 200 | 2 of 1,000 |
| 0.1 to 0.3 s | 0 of 200 | | 0 of 1,000 |

The cause was not the one that we had written down. Letters did get through, but arrived after the radio had lost their writer, and were
ignored. What is left cannot be closed by waiting, for a round that must outlast every change of hearing would never end.

**Promises from hop to hop** (`6a1f57c`) were read for a way in which a sender could pass a hold: with offers that a feed merges or
skips, a hop that restarts or reopens a flow, and a home that steers on an older offer. None was found. Within a version the reported hold only rises, a
hop reports before it passes an ask on, and a reopened flow that is asked for more than it holds reports a break. No test was added.

## Calms, doubts and the new envelope

A reviewer who wrote none of it attacked all that had changed since `d1f7166`. Two things broke.

**A route that named nobody ended its home.** A member could report an empty path. The home accepted it, and raised an exception
at its next start, when it looked for a sibling's first hop. Such a route is now malformed.

**A settled group stayed wrong for good.** When a fade ended elsewhere on its streams' paths, and they already wanted all their layers,
nothing stirred it. Its price stood at zero while it overflowed, and in the first example eight poor layers displaced six
good ones. Two families of small meshes judged the cures: a fork made to provoke this, and random chains with large layers.
Each has one change of capacity, after it has settled.

| a settled price | forks that broke `optimum` | chains that broke it | chains still switching after 40 s |
| --- | --- | --- | --- |
| stands, as it did | 24 of 50 | 0 of 210 | 0 |
| stands, but a bid that drifts by 45% stirs the group | 14 of 50 | | |
| falls to zero once nothing is in demand | 9 of 90 | 0 of 130 | 0 |
| and moves while it is more than 32% off | 0 of 50 | 2 of 80 | 1 |
| **moves for 14 s when its error shifts by 32%** | 0 of 70 | 0 of 220 | 0 |

The fourth was committed before the chains were tried, which was a mistake: whole layers can leave a large error that no price removes, and
chasing it is the cycle that standing prices were meant to end. The last changed no share of the optimum, settling time or rate of switches on two calm
valleys of 60 relays. Nothing proves that neighbours cannot thaw each other by turns, and a thaw does not reopen trading. Thaws did do harm, and [were narrowed](calms.md).

**What held.** In 407 runs of 38 s, long enough to trade and settle, a member sent well-formed entries with layer counts beyond the ladder,
extreme slopes, bids, prices, capacities and versions, and vanishing rates. No relay raised an exception, or sent an honest neighbour a
letter that it could not read. Promises from hop to hop, doubts, pledges, `has_room`, dormant prices, the bound on inflating, epochs
that are left out, and circulars were only read, and no fault was found.

**No older test is looser than it was.** One accepts a new reason for dropping a damaged datagram, "stranger", and still requires that every one be
dropped and that the record be unchanged.
