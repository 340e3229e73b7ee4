# A least speed

## The problem

Three lines of the known issues said that starved relays preempt late, miss the optimum, and stall whole routes. Three rounds had each moved the speed at which that begins, and nothing stopped a relay from admitting more than it could cut.
Those lines also understated it. In `test_slow_valleys.py`, 24 relays carry 60 streams and three busy links fade deeply. Here are 24 seeds, with the processors slowed after the admissions:

| a relay's share of a core | runs with a late overload, before | with stops first |
| --- | --- | --- |
| 1/12, or 2 ms an event | 0 | not run |
| 1/31, or 5 ms | 15 | 12 |
| 1/62, or 10 ms | 22 | 20 |

## What was built

**A relay measures its speed, and takes only so many streams** (`protocol/speed.py`, `daemon/speedometer.py`). A further start is refused as `too_many`, with the relay's name, at a home, a transit relay or a last relay. An admitted stream that resumes or moves is never refused.
The speed is an input, as a link's capacity is. So a relay on an eighth of a core or more behaves as before.

| choice | why |
| --- | --- |
| `too_many`, and not `busy` | A sender repeats a `busy`, ten times a second in the simulator. At three events each, 46 waiting senders would need seven times all the time of a home at 5 ms an event. |
| A timed sample of work, and not the time of real steps | Steps differ a hundredfold in their work, so no boundary would be exact. |
| The best of four readings, 5 s apart | A spell of under 15 s refuses nothing. With four busy loops and pauses on two cores, none of 96 readings was under 0.32, and the limit begins at 0.125. |
| Up to 40 ms of further tries before a low reading | An idle board runs at its lowest frequency. The review found that, and that an idle relay saw no CPU quota. It now reads `cpu.max`. |

**A slow relay is no steward if another can be.** At first it also resigned whenever it slowed down. With 200 streams across it on a 200th of a core, all then stalled for over 20 s, where none had: a new steward needs every claim anew. So it resigns only while it is within its limit.

**A slow guard waits for no steward** if its own link cannot carry the base layers. In one valley at 2.6 ms an event, that removed 1.1 s of lateness.

**Stops go first.** A home that had heard of a preemption at 18.79 s told its senders at 20.73 s. Retransmissions and copies used up each step's slice, so about one session was stepped in each. Stops now have a slice of their own in a long step. With 30 streams at 8 ms an event, that takes two steps, against five.

## Choosing the numbers

We first guessed that the limit would be proportional to the speed. It falls far faster, because a long step makes the neighbours send everything again: one hub read 190 datagrams in a step of 0.7 s.
In these valleys the relays are slow from the start, and all equally so. A crowded one is offered 150 streams, so that several relays are at their limits.

| share | limit | valleys with a late overload | the worst |
| --- | --- | --- | --- |
| 1/6 | none | 0 of 10 crowded | |
| 1/10 | 120 | 1 of 12 crowded | 0.01 s |
| 1/10 | 90 | 2 of 12 crowded | 0.19 s |
| **1/10** | **60** | 1 of 20 crowded | 0.30 s |
| 1/13 | 60 | 0 of 20, and 2 of 20 crowded | 0.65 s |
| **1/13** | **40** | 2 of 20 crowded | 0.25 s |
| 1/16 | 185, from a fourth power | 2 of 16 | 1.03 s |
| **1/20** | **24** | 0 of 20 | |
| 1/22 | 56, from a fourth power | 4 of 16 | 1.28 s |
| **1/32** | **12** | 0 of 20 | |
| 1/60 | 4 | 0 of 20 | |

So no limit that we tried at a tenth or a thirteenth is clean in crowded valleys, and those three runs are not traced. With 250 streams on one link at a tenth, a backlog passed 0.5 s.
Among 60 relays at a sixtieth, one run of 12 stalled two streams for 19 s, since seven such hops counted as too far. None of 12 stalled at a thirty-second, so that is the least speed.

All of this is simulated, and the simulator reads a relay's speed from its hazard. No real board was measured.

## What failed

**A proof.** We argued that every design has a least speed, and that a relay which falls under it after its admissions can no longer refuse. The review, by a model that wrote none of this, rejected that: it excuses only the time of one event, and lateness that grows with the streams or the neighbours stays wrong.

**Reading all urgent datagrams in a long step.** It shortened one of six late overloads by 0.3 s, and lengthened another by 0.1 s, so it was left out. One later trace did show a preemption that waited unread through two steps of 0.9 s.

**Not built.** Leases of 1.85 s across starved relays would bound every overload, but would stall streams whenever a relay is slow, fade or no fade. The eight predicates for being short of processor time also remain. They tell a relay from its neighbours, and a pause from overwork, so one value would change every run with a slow relay.

## What is left

- A relay that slows down after its admissions, or shares a processor on which it has been idle. Beside 30 busy loops, a process that wanted 2% of the core read 0.63, and could get 0.03. Of four chaos seeds, 100083011010, 100083011019 and 100083506116 still fail.
- A mass preemption on one link costs about 160 calls for each stream in the guard alone. On a sixth of a core, the backlog passes 0.5 s with 500 streams, the overload lasts 2.3 s with 1,500, and 3,000 all stall. A limit for that would refuse what a small gateway is meant to carry. Ending it needs one message that stops all streams under a rank, and a guard that keeps its streams ranked.
