# A second reading of the new core

**The problem.** Chaos had run thousands of small random meshes on the new core. It rarely draws eight hops, a load at the very limit, or thousands of streams. So a reader who had not
written the core listed what looked fragile, and aimed a family of random scenarios at each: 25 to 250 runs a family, most at 180 ms a hop or with a loss of 5%. A suspicion counted only once a run or a test failed.

## What broke, and is mended

| promise | what happened | the cure |
| --- | --- | --- |
| `overload` | A fade caught a start that was held but not yet confirmed. It did not contend until it was, a second later, and only then was a lesser stream told to go: a load of 1.25, for 1.06 s beyond the 2 s. | A hold contends from the moment that it is given. |
| `squeezed` | A fade cut a start whose confirmation was on its way home. Rivals took it for gone, it was admitted, and then another start was admitted on its seat. | A start that was confirmed keeps an orphan's seat until its home has answered the cut. |
| `preemption` | A stream at a load of 0.949 stalled or changed its route, and was then preempted, since every stream without a hold needed the margin to resume. | Only a stream that is preempted needs the margin. Its own guards know that, so nothing is added to the wire. |
| `preemption` | A stream of one layer came back after a pause, and was counted together with its own seat on the link back, which had the very same terms. So it was preempted for a moment. | An orphan that holds nothing takes no part in the rule. |
| `stall` | With over 2,048 streams across a relay, the orphans and seats of a restart filled its table. The streams found no room when they came back, and never tried again. | The bound turns away starts. Admitted streams have room for all their flows. |
| `stall` | A change of route stepped every flow at one go, so that a busy home fell silent, and all of its 3,500 streams stalled. | That work is sliced too. At most 250 were stalled at any of our samples. |
| `refusal` | Each further break gave an orphan another 10 s, so a stopped stream could keep its seat for 25 s. | A seat lapses 10 s after its flow was first cut off from its home, wherever that was. |
| `refusal` | The old and new flows of a stream that had moved were two firm seats. | They are one. |
| `refusal` | A seat on the link back is scaled. If the stream itself then crossed that link, one rate was added to the link's seats and the other taken off, for as long as the link was busy. | A stream's seat is the largest base layer of its flows. |

One more was the simulator's. On slow hops, a sender whose home fell silent could stall itself at a time already past, so that the record showed its versions out of order.

The first cure has a cost. A start that is held, and that the same fade is about to get refused, can now preempt another start, which then loses its turn. We saw that refuse a start that fitted
in 1 of 250 runs which aim a fade at starts on eight hops. We prefer that to an overload.

## What breaks, and is not mended

**A chain of ranks.** Each stream shares one link with the stream above it and one with the stream below, and all those links come back at once with room for one stream. Every second stream should run.
But a stream's fate depends on the one above, and that news must cross the whole of its path. Until it has, the stream is let in and shut out in turn, too briefly to get its holds.
[The script](experiments/chain_of_ranks.py), at 180 ms and a loss of 5%, on three seeds:

| hops of each stream | streams | the first to miss its 10 s |
| --- | --- | --- |
| 2 | 24 | none |
| 4 | 16 | the sixteenth, on one seed |
| 8 | 12 | the fifth, on every seed |

The right answer moves down the chain as fast as a datagram can, and every stream gets it in the end. No design can be much quicker to that answer: the rule is the lexicographically first maximal independent set,
which is not known to have any parallel algorithm (Cook, 1985). To keep the promise to the letter, streams would have to back off at random, so that some ran meanwhile, to be preempted again when the news came. We did not build that.

**A stop that a break has swallowed.** A stream is stopped within a second or so of a break, before it has stalled. Beyond the break nobody can tell that, and its seat is kept for up to 13 s. A start that needs
that very seat waits for it, but gives up when its turn could no longer end in time. With the break on the sixth hop, a start of four hops was refused as `busy` if it asked 5.5 to 6.5 s after the break, and one of eight hops
if it asked 5.5 to 8.5 s after. One of a single hop never was. It could wait longer if it were told that only an orphan blocks it, which would narrow that window and not close it.

**A fade on a path that a stream is just leaving.** A guard thins to nothing only a stream that is known to be on its path, but the news of a move takes over a second to reach the last hop. In 1 of 400 runs that aim
a fade at a move, a stream was thinned to nothing for under a second, and then went on along its new path without ever being told that it was preempted, which breaks `base`. Never to thin below the base layer would mend that, at the cost of longer queues in every deep fade.

**Moving 3,500 streams at once** takes about 14 s on a processor half as fast as a server's, so the last of them run on their old route for longer than the 10 s that are allowed.

## Wrong guesses

| we thought that this would break | but |
| --- | --- |
| The grace, with falls of 1% to 7% in a row on eight hops, a loss of 5% and short pauses. | 200 runs kept every promise. |
| The planner's friction, which might not make room for a base layer that comes back among heavy weights and fine ladders. | So did 200 more. |
| Starts, stops, caps and explanations in any order, with pauses and crashes in every phase. | Some 400 runs raised nothing, and left no request, flow or seat behind. |
