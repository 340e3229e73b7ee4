# Three tests of time lost their draw

**Found by** CI, after [the work on crowds](../the-optimum-among-crowds.md). A bisection puts the first two at `85aab0d8`, and the third at `27747fb7`. All are open.

Each test had passed with its own seeds, and not with others. So each was played with many seeds, on the old code and the new.

| test | what fails | failures at `40f71bdf` | at `a1212c19` |
| --- | --- | --- | --- |
| a steward on a sixtieth of a core, with 400 streams | a load of 96.5% outlasts the 2 s | 17 of 32, by up to 0.62 s | 31 of 32, by up to 0.54 s |
| a queue of 80 starts on slow, lossy hops | the last answer takes over 10 s | 81 of 3,000 | 89 of 3,000. Five are among the test's own 30 seeds, and the worst of those takes 13.7 s |
| a flood of 300 starts across a slow relay, in a steady state | the last answers take just over 10 s | 20 of 48 | 26 of 48 |

**The steward** is late more often than it was. With its own seed it is in time again if the search lacks its new greedy pass, which crowds need to reach the optimum.
We guessed that the pass held up the cut, since it does not give up when a draft is overdue. Making it give up changed none of the 32 runs, so that was undone. The pass may instead leave more streams with layers to cut. That was not checked.

**The queue.** Undoing either of two rules for still air lets seed 68 pass: the order of paths by rank, and the pause after another zone has refused a layer. Any change in timing draws other losses, and the rate has not changed. So that proves no cause, and neither was undone for a better draw.

**The flood.** The search in still air goes through a crowd's paths more often than it did, which costs a slow relay some time. That is the likely cause, and was not profiled.

**The tests.** All are now strict expected failures, and each plays at least 20 seeds. Beside each is a new test that passes, and bounds the lateness. The mends are a margin for the queue, and one message that stops all the streams under a rank.
