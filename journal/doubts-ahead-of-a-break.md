# Doubts, ahead of a break

**The problem.** A sender must stall within 3 s of a break. Each relay vouches only for the next, and waits 1.05 s for it. One that dies
just before its wait is over takes the news with it, and the wait starts again a hop nearer home. Chaos seed 302856 did that twice, and
was 0.2 s late. We had listed it as a limit.

| option | why not |
| --- | --- |
| a heartbeat from end to end | The only cure for any number of faults. It must be passed on at once at each hop, so it cannot share letters: three datagrams a second for each stream on each hop. Not built. |
| each beat carries the age of the path's news | Eight hops of a beat's wait and a flight are 4.2 s with nothing wrong. Not built. |
| a shorter silence | Two faults on 8 hops need 0.75 s, which two lost beats exceed. |
| **an early doubt, timed at the home** | chosen |

A hop whose neighbour is 0.45 s late, which is when it asks for a sign of life anyway, sets a bit in its streams' offers. The home waits 0.62 s for the
bit to clear. (It [now waits 1.05 s](slow-down-do-not-collapse.md#beside-a-throttled-relay), with the same worst cases.) A single break is found no later than before, and a relay can now die with at most 0.45 s of waiting in hand.

Seconds to a stall at 180 ms a hop, each relay dying just after a last letter and at the worst moment (`tests/protocol/test_breaks.py`):

| hops, crashes | before | after |
| --- | --- | --- |
| 8, 1 | 2.49 | 2.49 |
| 8, 2 | 3.53 | 2.93 |
| 8, 3 | 4.57 | **3.37** |
| 6, 3 | 4.21 | **3.01** |
| 5, 3 | 4.03 | 2.83 |

**False stalls.** At 5% loss every lost beat is a doubt, about one a second on eight quiet hops. Two things follow, both by sums and not by
trial. Doubts of different hops overlap, so one flag for the path would stand for 0.62 s every few minutes: each hop has its own bit and its own timer. And an
all-clear that is lost is a stall, which with the four copies of urgent news would come about twice a day: it gets six. One stream on 8 hops had no stall
in 20,000 s, at each of 180 ms, 160 + 20 ms and 20 + 160 ms with 5% loss, and 150 + 20 ms with 1%.

**Cost.** On that path, which is the worst case since nothing else is being said, a relay sends 3.2 kbps in place of 2.0 at 5% loss, and 1.7 in place of 1.4
at 1%. Busy links are seldom late. On an `evening` the mean relay sent 9.2 kbps, where the most on record was 9.0.

**A wrong measurement.** The first sweep gave 2.85 s for three crashes on 8 hops, better than the sums allow. Its later victims died at
whatever point of their beat they had reached, so they were missed early. Each now speaks just before it dies.

**What is left** is in [promises.md](../docs/promises.md). An outage of 0.7 s looks like one lost beat, so it must be forgiven; a crash
far away just after one of up to a second took 3.39 s on 8 hops. A relay that naps with the doubt in hand took 3.53 s. Taking any doubt for a break just after a nap would
mend that one, but a machine that makes many relays late at once would then stall their streams.

## Telling the sender

A home that lost power with the doubt in hand left its sender to wait out 1.25 s of silence. Chaos seed 731097 was 0.12 s late that way. On 8 hops of 180 ms,
with the power cut swept in steps of 20 ms:

| | seconds to a stall |
| --- | --- |
| before | 3.73 |
| a quiet time of 1.05 s | 3.53 |
| each sign of life is dated by the oldest doubt | 3.14 |
| **both** | **2.94** |

A quiet time alone would have to be under 0.5 s, and relays of a `thousand` have run 0.62 s late. Holding back signs of life during a doubt needs no change to the
API, but doubts of different hops overlap, so it would stall sound streams. The date costs no extra event: `:` becomes `: 0.250`.
The answer to a start carries it too, for a home may die before its sender has begun to follow. What is left is a home that dies just
before the doubt reaches it, which is why the quiet time fell too. A home may now be 0.75 s late before its senders stall, where it had 0.95 s; its neighbours give it 0.7 s.

We looked for false stalls with 60 real relays at 5% loss on two cores, beside three busy loops, for two runs of 90 s. Of 32,556 events 397 told of a doubt. The
longest that a sender counted was 0.73 s of its 1.05 s, and none stalled. With the same faults as before, the stream of 731097 stalls 2.56 s after its break.
If a relay also dies with the news in hand, it takes 2.84 s on 5 hops, 3.02 s on 6 and 3.38 s on 8.

## Two more holes

**A doubt went in only two copies.** At 5% loss both are lost somewhere on eight hops about one time in fifty, and then two crashes in a row took 3.44 s. Every test of crashes in a row had been
free of loss; chaos seed 2005531 found it. A doubt now goes in four, and none of 200 such runs passes 3 s.

**An eviction hid a break.** An evicted sender goes on while its preemption is being saved, and the worst trouble on a path is the only one reported. The independent check saw a stall
come 0.17 s after its bound that way; with a full disk it was 1.0 s. A break behind an eviction is now told as a doubt, and the home keeps timing doubts while it waits.
