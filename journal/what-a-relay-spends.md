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

## A second try, which missed too

**We guessed that the shell would hold the gain, and it did not.** We sampled real relays on a 60-relay evening, where the mean relay woke 24 times a second and took 0.42 ms each time.

| what wakes it | times a second |
| --- | --- |
| datagrams | 11.6 |
| the copies of its own urgent datagrams | 4.4 |
| surveys | 4.3 |
| plans, heartbeats and other timers | 4.0 |

Reading datagrams took 32% of the time, plans 11%, and the event loop with the emulated radio about 28%. The kernel's share, across all of these, was 14%. Garbage collection and SQLite took under 1% each.
None of our functions took more than 5% by itself. The simulator does the same work several times faster, so we believe that most of the cost is cache misses after each wake-up. That machine had no hardware
counters to confirm it. A gateway's home wakes often enough to stay warm. Its time goes to stepping sessions (27%), plans (23%) and reading (17%), and it has no hot spot either.

**We kept two changes.** The commonest steps make fewer objects and calls, and the simulator's records stayed byte-identical on 20 chaos seeds and two small valleys. The API no longer looks up an IPv4 address,
which had started four threads in every relay. Together they saved 4% of the time and 0.8 MB. A rooftop runs the same code, but part of that memory is pages that only forked relays share.

**What does pay is waking less, and that changes the protocol.** Seven variants ran at the same time on 32 quiet cores, each on an evening of 150 relays for 55 s. None broke a promise.

| mean relay, in percent of a core | seed 811 | 812 | 813 | 814 | over `6a1825c` | MB | mean `picture` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `6a1825c` | 1.41 | 1.44 | 1.52 | 1.52 | 1 | 13.4 | 0.974 |
| `adc83cc`, before the two changes | 1.33 | 1.37 | 1.39 | 1.41 | 0.93 | 13.8 | 0.975 |
| `c2d6b53`, with them | 1.26 | 1.33 | 1.35 | 1.34 | 0.90 | 13.0 | 0.976 |
| that, with rises of capacity lazy again | 1.20 | 1.23 | 1.28 | 1.29 | 0.85 | 13.1 | 0.974 |
| that, with `SOON` datagrams read lazily instead | 1.20 | 1.23 | 1.26 | 1.26 | 0.84 | 13.1 | 0.976 |
| both, and no rise under 4% announced | 1.13 | 1.18 | 1.21 | 1.19 | 0.80 | 13.1 | 0.971 |
| `c2d6b53` on Debian's optimised Python | 1.17 | 1.19 | 1.26 | 1.24 | 0.83 | 12.9 | 0.975 |

[The patch](experiments/lazy-steps-and-fewer-rises.patch) has the three changes to the protocol. None has been through chaos. The rules for cuts assume that `SOON` news is prompt, and hiding small rises for ever
would break the promise about the optimum. The last row is no gain, because the package already runs on that Python. It shows only that the emulator overstates a rooftop's cost by about 8% on an unoptimised one.

Two other ideas gained nothing in one noisy trial each: making lookups of enum members cheaper, and filling the holes in the heap before forking. The Linux radio still wakes for every lazy datagram.
Changing that needs a second socket, with a kernel filter and a mark on each datagram, and we did not build it.

### The result

These are real processes, on the first 60 s of each reference valley, one valley at a time on 32 cores. `6a1825c` and `8e5252d` ran alternately, and each cell has the old figure and then the new.
The machine was virtual, and its host was shared: the cores waited for 11 to 36 core-seconds in each round of three valleys, and for 91 in the new code's round on seed 923.

| | seed 921 | seed 922 | seed 923 | new over old | aim |
| --- | --- | --- | --- | --- | --- |
| `evening`, `cpu_percent` | 1.63, 1.29 | 1.23, 1.09 | 1.36, 1.32 | **0.88** | 0.6 |
| `cpu_percent_max` | 14.8, 13.6 | 11.3, 10.9 | 11.0, 11.5 | 0.97 | |
| `pss_mb` | 16.0, 15.7 | 15.5, 15.0 | 16.1, 15.6 | 0.97 | 1 |
| `picture` | 0.970, 0.969 | 0.972, 0.972 | 0.972, 0.975 | | |
| `start_p99_s` | 4.0, 3.5 | 3.8, 3.9 | 3.2, 3.3 | | |
| broken promises | 0, 0 | 0, 0 | 0, 0 | | 0 |
| `thousand`, `cpu_percent` | 2.79, 2.34 | 2.48, 2.24 | 2.65, 2.49 | **0.89** | 0.6 |
| `cpu_percent_max` | 25.2, 20.8 | 21.4, 23.2 | 24.7, 22.2 | 0.93 | |
| `pss_mb` | 18.8, 18.3 | 18.3, 18.0 | 18.7, 18.2 | 0.98 | 1 |
| `picture` | 0.893, 0.893 | 0.926, 0.917 | 0.918, 0.887 | | |
| `served` | 0.937, 0.967 | 0.957, 0.966 | 0.949, 0.962 | | |
| `start_p99_s` | 14.5, 8.9 | 9.3, 6.1 | 10.4, 9.4 | | |
| broken promises | 307, **4** | 113, 0 | 180, **12** | | 0 |
| `gateway`, `cpu_percent` | 2.39, 2.14 | 2.24, 2.18 | 2.33, 2.23 | 0.94 | |
| `cpu_percent_max` | 46.2, 37.4 | 44.0, 38.2 | 46.4, 40.2 | **0.85** | 0.5 |
| `pss_mb` | 19.6, 19.2 | 19.5, 19.2 | 19.5, 19.1 | 0.98 | 1 |
| `picture` | 0.911, 0.917 | 0.905, 0.909 | 0.907, 0.911 | | |
| `served` | 0.796, 0.825 | 0.813, 0.838 | 0.796, 0.834 | | |
| `start_p99_s` | 5.8, 4.4 | 5.6, 4.3 | 4.7, 4.8 | | |
| broken promises | 505, 0 | 550, **44** | 567, 0 | | 0 |

**Memory meets its aim, and processor time misses all three.** The mean relay is bounded by its wake-ups. Each fall of capacity must reach every rival at once, from both ends of its link and in four copies, and
even all three changes above reach only 0.80. The gateway's home is bounded by its streams, each of which is stepped whenever its path's price moves.

**The new code broke promises in three of its nine runs.** On `thousand`, 4 and 12 starts were answered late. On `gateway`, 44 streams stalled on whole routes during the opening burst.
To trace the stalls we ran the first 22 s of that seed six more times. `8e5252d` had 3, 0 and 0 stalls, and `f16d866` had 122, 0 and 390; what differs between the two has no bearing on a mesh whose hearing never changes.
The runs with stalls were among those in which the cores waited longest for the host: 23 to 52 core-seconds, against 5 to 23. In the largest groups of stalls, the sender stalled itself; its home had not said so. In the worst run
no relay's timer was 0.25 s late. Our guess, which we have not tested, is that too little slack is left while a path is suspected. A sender then counts a sign of life as up to 0.62 s old, and gives up at 1.05 s.
Signs of life come every 0.3 s, so a delay of 0.13 s in the home or the sender is enough. The emulator runs all 1,000 senders in one process.

**That guess was not the main cause.** The gap is real, so a home now sends heartbeats every 0.05 s while a path is suspected. We ran those 22 s five times on each side of that change, alternately:

| commit | false stalls | core-seconds for which the cores waited for the host |
| --- | --- | --- |
| `a97d26f` | 0, 202, 511, 367, 583 | 0.5, 214, 413, 344, 181 |
| `62d1653`, with the faster heartbeats | 0, 358, 549, 663, 102 | 0.5, 458, 424, 270, 143 |

Both broke nothing on a quiet host. Both had hundreds of stalls and up to 263 late answers when the host withheld the cores. We do not know whether those relays stood still for long enough to count as paused. This is not mended.
The faster heartbeats go to every connection of that home, and we have not measured their cost with thousands of connections.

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
