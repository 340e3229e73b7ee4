# What a relay spends

**The aim** was a mean relay that takes 0.6 of the processor time of `6a1825c`, and a busy gateway that takes 0.5.

**Where the time goes.** There is no hot spot. On an evening, the mean relay woke 43 times a second and took about 1% of a core, six times what the same work takes in the
simulator. Each wake-up finds the caches cold. Waking and the radio took about 45% of the time, reading news 25% and plans 11%. Of the 33 datagrams that it got in a second, 15 were copies,
nearly all of falls of capacity. Of the plans that a rival's news set off, 3% changed anything.

## What we kept

| change | effect |
| --- | --- |
| A datagram that nobody waits for does not wake its receiver for 0.1 s, and a rise of capacity is one. | With the next row, 43 wake-ups a second became about 24. `picture` moved by under 0.001 on four evenings. |
| The emulated radio sends a copy only to the neighbours that lost the original. | |
| New bids and capacities wait for the plan that comes each second anyway, unless base layers are short of air. | |
| The gap between plans grows with all of a relay's flows, not only those of one channel. | A gateway with 20 channels had made 183 plans a second. |
| Requests that arrive together share one step, and a board goes out once a step. | |
| Free air is worked out only when some budget has to rise, or a base layer waits. | That sum was 7% of a dense mesh's function calls. |

**The first two rows are gains of the emulated radio alone.** The Linux radio has one socket, and wakes for every datagram. On real Wi-Fi it sends at most half as many copies to begin with. In one simultaneous
run, those two rows together gave about 0.1 of the old cost.

## The result: the aim was missed

Real processes on 32 cores, the first 75 s of each reference valley, with `6a1825c` and `0f44e5a` run alternately on three fresh seeds. Each cell has the old figure and then the new, in percent of a core.
`evening` and `gateway` shared the machine, and `thousand` filled it during its starts.

| | seed 301 | seed 302 | seed 303 | new over old | `b335c9b`, seed 303 |
| --- | --- | --- | --- | --- | --- |
| `evening`, mean relay | 1.34, 1.13 | 1.30, 1.21 | 1.42, 1.11 | 0.85 | 1.45 |
| `thousand`, mean relay | 2.76, 2.21 | 2.55, 2.25 | 2.74, 2.26 | 0.83 | 2.69 |
| `gateway`, busiest relay | 46.2, 39.4 | 44.9, 42.0 | 49.1, 39.2 | 0.86 | 54.6 |
| `evening`, mean memory in MB | 16.1, 16.4 | 15.9, 16.2 | 16.3, 16.8 | 1.02 | 13.4 |
| `evening`, broken promises | 0, 0 | 0, 0 | 0, 1 | | 1 |
| `thousand`, broken promises | 281, 0 | 147, 0 | 196, 0 | | 15 |
| `gateway`, broken promises | 776, 46 | 763, 5 | 575, 73 | | 182 |

The new code's breaches were stalls and late answers, and we did not trace them. `gateway` with seed 302 was run again later with the machine to itself, and broke nothing.
The new figures include the other work that was done meanwhile, such as a grace for every fall. What bounds the cost is the number of facts: both ends of a link announce each change of each
stream on it, and every busy relay in earshot reads both. Halving the cost would take fewer facts, not cheaper ones.

## What lost

- **Reading steps toward a better layer lazily too** saved another 5% and cost no picture that we could measure. But the rules for cuts assume that such news is prompt, so we left it.
- **Planning late for news that only frees air** ([the patch](experiments/plan-only-for-air-taken.patch)) lost 0.001 of picture on average over four runs.
- **Ticks of 25 ms** ([the patch](experiments/ticks-of-25-ms.patch)) saved 17% in an earlier prototype, but delay every cut by up to 25 ms a hop, which the promises have no room for.
- **Compiling with mypyc** gained 1.13 on real processes in that prototype, and turned correct code into errors at run time. We did not take it.
- **Sending a fall of capacity less urgently** was not built. Four busy links in five are in a group that is nearly full, so almost every fall may be the one that overloads it.

## Claims

On `lull`, a still mesh with large hubs, the busiest relay sent 1,700 to 2,400 kbps, of which 85% were the claims of deals.

| `lull`, seed 1 | busiest relay's kbps | picture |
| --- | --- | --- |
| `6a1825c` | 1,695 | 0.983 |
| a claim waits until its stakes stand still, and goes once to each channel | 383 | 0.989 |
| and groups of many small streams are left to prices | 211 | 0.992 |
| no deals at all | 241 | 0.994 |

Our first test of "small" was that no stream's top layer be worth 4 or 8% of its group's utility. It broke the promise of 5% on 2 of 200 `lumpy` meshes, and on 2 of 24 hamlets. It looked only at
the layers that streams had, and so missed a large one that a stream was waiting for; and a group of a dozen streams that is left to prices also takes the deal from its coarse neighbours. The test is now that
no stream's *whole* utility within reach be 7% of the group's, which takes some twenty streams or more. The lowest share of the optimum on 200 `lumpy` meshes is 0.998.

At `0f44e5a`, the busiest relay of `lull` sends 183 to 205 kbps on seeds 1 to 3. The picture is 0.993 on two of them, and 0.975 on seed 2, where it would be 0.981 with no deals at all.
