# What the tests lost when they moved to the stewards' core

**The problem.** Tests of the old core's mechanisms were ported to scenarios, or set aside to be deleted with it. A second reading compared each port with its original.

| test | what its port could not see | now |
| --- | --- | --- |
| a cut is urgent | the number of copies, and the exact moment of the raise | It counts the offers in the datagrams, and passes. |
| an offer for the last stream in a slot | a refusal that lasts only a moment | It has its assertion back, and passes. |
| a sender steps down | who chose | A new test reads the sender's requests, and passes. The steward now cuts first, and the sender's choice follows the price later. |
| eight lost polls | that heartbeats could use up the losses | It loses eight datagrams with letters, and passes. |
| a start that lost its path | anything, since it had no port | It runs on the allocator, and passes. |
| plans that outlast a timeout | whether any stream runs meanwhile | It has its fault and assertions back, and **fails**. |

The tests of cliques, seats, the sender's thresholds, the largest `Open` and flickering neighbours had no ports either. They have them now, and pass.

## Long plans stall every stream again

The old core timed its plans, and [carried fewer streams](bugs/long-plans-stalled-every-stream-for-good.md) when they were too long. A steward has no such limit.
In the test, a relay in the middle of 40 streams is their steward. It makes no plan while nothing changes, so all 40 run until one more stream starts.

| a plan takes | the old core carried | one start now stalls all 40 for |
| --- | --- | --- |
| 1 s | at least 15 | 27 s, until the processor is fast again |
| 1.2 s | 13 | 15 s |
| 2.5 s | 6 | 4 s |
| 5 s | 3 | 7 s |

These are single simulated runs. With a link that ripples twice a second, and plans of a fixed length, almost no stream ran for the whole minute.
Spacing the plans out cannot pass the test, since one silence of a second already stalls the streams. A plan must yield to heartbeats, or the steward must carry less. Neither was tried.

## Two changes outside the core

`Sender.start` had come to wait only 0.3 s for the first grant, where release 1.1.0 documents 2.9 s. Two tests of that wait still passed, because their grant came after 0.1 s. It now comes after 1 s.
The wait is shortened only if it alone would take the call past 10 s.

The ledger's checker leaves one replica of five dead after a power cut, where it left two. That is the price of committing on two replicas, but the gain had no check. Each story now also kills all but two replicas of a running home.

## Chaos ran only one core

One saved scenario gave the same late answer, to the millisecond, on both cores. Chaos was taking its policy from the stewards' table, and so never ran the old core. A test now checks which core it runs.

With that mended, two open scenarios on rings passed on the old core: a burst and a backlog. They must now pass. No change was aimed at them, so they have probably tipped with the timing, and late starts in a backlog remain a known issue.
The stewards answer one start of that backlog after 10.1 s.
