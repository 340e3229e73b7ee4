# Slow down; do not collapse

**The problem.** At `6a1825c`, a thousand real relays kept every promise on 32 quiet cores, and had up to 1,149 false stalls on a busy machine. Sixty relays
on one core served as little as 6% of their streams' time. A rooftop board is that slow all the time.

**The test.** "The sixty" is the `thousand` valley cut to 60 relays and 30 s, in which 60 streams start within 10 s. In the simulator, every relay
pays a fixed time for each input, poll and output; a server takes about 0.16 ms. At 2 ms, seed 1 served 8% and broke 62 promises.

**The cause.** With time to spare, the busiest of the sixty handles 1,900 events a second during the starts, and 500 afterward. At 2 ms it can
handle 500. Nothing bounded that number: every change went out at once, in its own datagram, with up to three copies. Once the relay was behind, its
acknowledgements came late, so its neighbours sent everything again, and then probed it with four copies each. That is a metastable failure: the
overload makes the work that sustains it.

## What we tried

A first attempt patched the symptoms. It dropped waiting copies, backed off retransmissions, sent heartbeats first, and had a late relay put off its own lazy work.
That moved the cliff by a third and no more, because a slow relay's load is mostly what *others* send it. Pacing starts at the home, shorter steps and
process priorities gained nothing for the same reason. [The patch that put work off](experiments/put-off-lazy-work.patch) is kept.

| design | served at 2 ms (broken promises) | at 4 ms | real, on one core |
| --- | --- | --- | --- |
| `6a1825c` | 0.08 (62) on seed 1, 0.86 (6) on seed 2 | collapses | 0.06 to 0.92 (1 to 78) |
| that first attempt | 0.88 (2), 1.00 (0) | collapses | 0.80 (43), 0.98 (0) |
| turns | 0.998 or more on ten seeds (0) | 0.96 or more on ten seeds (0) | 0.63 to 0.97 on four seeds (31 on one) |
| turns, and raises wait | 0.999 or more on five seeds (0) | 0.98 or more on five seeds (0) | 0.97 or more on five seeds (0) |

**Turns are flow control.** Relays exchange tables, not commands, so a change that waits is simply replaced by the next. A relay that runs late says so in every
datagram, and it and its neighbours then send in turns. Its input is bounded by its neighbours over the gap, however much is happening. The gap follows the
lateness of its timers, which is the one signal that is the same for a slow core and for a shared one. This worked at the first try, and is most of the cure.

**Raises wait.** Turns save datagrams, but on a real core most of the time goes to the entries in them, and most entries come from new streams finding their layers. So at the
longest gap a home admits streams at their base layers and lets them rise slowly. That has a price: at 4 ms, the picture from second 15 to 30 fell from about 0.89 to 0.66.
We take it, because the alternative on one core was starts that waited 20 s, and some false stalls.

**A flood at one relay** needed three more things. With 600 starts at once across a relay ten times slower than a server, 1,800 datagrams waited to be read, and the
heartbeats among them came too late. New flows and requests are now taken up a slice at a time, behind the news of flows that run. A step is measured in entries, not bytes, since
4 kB of deflated offers once took 1.15 s. And the time that datagrams wait was not held against their senders. [That was not enough](#beside-a-throttled-relay).

## Wrong guesses

- **Every stream of a swamped home waited up to 20 s to rise.** A real gateway with 1,000 streams counts as swamped although its starts take only 2 s, and its picture fell to 0.80. A stream now waits only in proportion to how slow its own start was.
  The same seed then gave 0.91, though with the machine to itself.
- **A home with 3,500 streams could take 19 s to come back from a pause,** which an outside check found. Its board of 330 datagrams was sent again and again. The reader kept a bounded list of the deltas beyond a gap, the repetitions filled it, and from then on
  each sending mended one loss. Such deltas are now merged into spans. The same run takes 7 s, and three runs on real processes kept every promise.
- **Any late timer began turns.** On virtual machines, which stop for 50 ms now and then, the slowest starts went from 4.0 s to 4.4 to 6.4 s. Turns now begin only when the mean lateness is high.
- **We expected the burst of 3,500 starts to need a window of admissions.** With turns, all were admitted within 10 to 15 s. But 20 s later all of them stalled, with no fault at all:
  in a steady state every stream filed a claim for a deal, even with nothing at stake, and the home compared each claim with each. Claims with no stakes are no longer filed.
- **3,500 streams that changed route at once all stalled for 5 s,** because a home's own moves counted against its limit on strangers' starts, and then ran out of time together. They now move in 9.7 s, and one stalled.

## A neighbour that stutters

Eight pauses of 0.9 s left a neighbour's timeouts stretched, so that a crash 12 s later took 4.2 s to report. Three slow round trips in a row look like a slow hop,
and nothing ever measured it again. With 25 pauses there was a second cause: the late heartbeats looked like loss, and earned 1.5 s of patience. A relay that has been paused now says
that it is behind, and neither its round trips nor its late heartbeats count. Stretched timeouts are also measured again each second. With the crash one hop from the home, 0.05 to 12 s after
any of seven kinds of stutter, the slowest report went from 4.3 s to 1.45 s.

## Beside a throttled relay

[The independent check](independent-check.md#the-eighth-round) still found false stalls and a late cut in the flood, and late starts in `slow-processors`. We traced real
processes, and played the flood in the simulator on a relay twelve times slower than a server, from either side.

**False stalls came from suspicions.** One lost heartbeat raises a suspicion for up to 0.33 s, and a home allowed 0.62 s. So the withdrawal had 0.3 s to spare, and a throttled relay's
steps take that long. In the failure that we traced, the slow relay withdrew its own suspicion after 0.12 s. But each of its 605 flows had to wait until the suspicion had been raised for all the others,
and the home saw it stand for 0.65 s. A withdrawal now cancels the suspicions that have yet to be raised.

The 0.62 s were also needless. The worst case for two crashes is a relay that dies just *before* it suspects, which costs 0.45 s and then a whole timeout of 1.05 s. A home can
wait that same 1.05 s for a relay that dies just *after*, and no bound changes. We first designed a cleverer rule, by which a suspicion counts only if a nearer hop is suspected too.
It would not have helped, because one long step causes both.

**Late cuts came from the one queue of datagrams.** These are the seconds from a fade until the senders' rates fit, over 4 to 12 seeds:

| the backlog | flood from the home's side | flood from the cut's side |
| --- | --- | --- |
| one queue, oldest first | 2.9 to 3.9 | not run |
| and only urgent offers are acted on at once | 2.3 to 3.5 | not run |
| and a queue for each sender | 1.2 to 1.5, but starts are slower | 2.8 to 4.7 |
| and newest first | 1.1 to 1.4 | 1.0 to 2.2, and a buried withdrawal stalled streams |
| **and urgent datagrams in queues of their own** | 1.0 to 1.5 | 1.0 to 1.7 |

The header has no spare flag, and decoding every waiting datagram is the work that we want to put off, so the counter's lowest bit marks urgency. Reading newest first
also keeps signs of life fresh, so the backlog no longer extends any timeout. On real processes one cut still took 2.18 s, because its guard had first
given the fall a grace. Beside a swamped relay there is none now.

**Turns no longer lengthen the silence timeout.** They added up to 0.5 s, and the outside check had been loosened to match. A relay that is behind now beats early instead, by its longest
step. Without that, two plans in a row kept it silent for 1.2 s. The check has its first bound again.

**Late starts came partly from turns that were too long.** With the longest turns at one hub and no shortage of processor at all, the simulator's slowest start on that
workload went from 6 s to between 9 and 11 s. And the longest turns came easily: one timer that was 64 ms late, once in 2 s, sustained them. The gap now follows the mean lateness, weighted by time.
Two meshes side by side on three cores had 21 starts over 10 s with the old rule and 6 with the new one, and on another seed none with either. We did not establish which commit had made this worse.

| real processes | before, at `a5013a5` | after |
| --- | --- | --- |
| The flood, with one core for each run | 2 of 12 runs stall streams; cuts take 1.1 to 1.7 s | None of 17 runs fails. In the 10 with no grace, cuts take 0.6 to 1.1 s |
| The flood, with three runs sharing three cores, before the grace was removed | not run | **3 of 18 runs fail** |
| `slow-processors`, seed 174221, beside two floods on three cores | not run | 2 of 2 runs keep every promise; the slowest start takes 7.0 s |
| The same alone on one core, which its 24 relays and their clients saturate | 14 of 1,741 starts take over 10 s, up to 13.1 s | **9 of 1,859 do, up to 12.0 s** |
| The sixty on one core, five seeds | | no promise is broken; 0.98 or more is served |

The runs of `slow-processors` after the change also include the new order of the queue for admission. Of the three floods that failed, one is the late cut above. In one, the home said "ask again" after
up to 10.1 s. In the third, the throttled relay took no step for 1.9 s, so its neighbours rightly gave up on it, and its streams needed over 10 s to come back.
The run alone on one core also had one reply after 10.2 s, and a steady state at 94.8% of the optimum for about a second, which we have not traced.
On shared cores that relay gets far less than its tenth: in a later run, a step of 25 ms took 0.84 s.

**The picture of `thousand` on real processes is not mended.** We suspected the raises that wait. With 60 relays for 50 s, at 40 relays to a core, two seeds gave pictures of 0.88 and 0.90 before these changes
and 0.85 and 0.95 after them, which shows nothing. The slowest starts fell from 8.2 and 5.3 s to 6.0 and 4.5 s. The wait cannot simply go: without it, the sixty on one core had 8 false stalls and 4 late answers.

## What is left

- A step of over 0.18 s counts as a pause, and extends the relay's own timeouts. A relay with such steps reports a break late by their length, up to 1.05 s in all.
- A relay that is behind slows all that its neighbours send, and not only what they send to it. Pacing each neighbour apart was not tried.
- The cliff has moved from 1.5 ms an event to about 6, and is still there: at 6 ms one seed of four collapsed, and at 8 ms all four.
  The busiest relay then spends 90% of its time just receiving, much of it heartbeats and falls of capacity, which cannot wait.
- After a pause, 3,500 streams take 15 s to come back on a processor half as fast as a server's.
- A plan is not sliced. At about 300 flows on a processor twenty times slower than a server's, one takes so long that its neighbours begin to doubt.
- In the burst of 3,500, a few hundred senders stalled themselves for a moment. The home's signs of life left on time, but the one process that played all the senders read them late.
