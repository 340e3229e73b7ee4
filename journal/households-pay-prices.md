# Households pay prices from measured use

**Status: it has replaced the gate that started streams,** which this page calls the old gate. That one is in the history, at `304b185f`. The new one meets the targets for calls' loss, fades and recovery. It [misses](#the-benchmark) those for dry video with BBR, dry downloads with Cubic, each sector's bytes, and a call's delay as an upload begins.

## The problem

The old gate made each busy household a durable stream. It could not hold an upload to its plan, it managed 500 households, and a call shared one queue with its own household's download. In `python -m benchmarks.sectors` such a call lost 14 to 15% of its packets in its worst 15 s.

## The design

| part | in `gate/` | what it does |
| --- | --- | --- |
| classifier | `classifier.py` | An eBPF filter on each mesh interface finds the household in a prefix trie, counts the packet, and sends it through an IFB device, one for each direction. It uses no firewall rule or mark. It matches nothing 3 s after the gate last renewed its lease. |
| classes | `classes.py` | `wanted_classes` is one pure function of the groups and shares. A property test holds the incremental result to it. |
| groups | `shares.py`, `tree.py` | They nest: interface, first hop, stated link. Each has a capacity and a price in each direction, and an airtime cost in its parent. |
| prices | `prices.py` | A price follows the measured load. A household's share is where its curve is as steep as its path's price. |
| capacity | `capacity.py`, `delays.py`, `learning.py` | Learned for each direction from ICMP timestamps. A link's own delay is its witnesses' less its parent's router's. |

The choices that matter:

- **The kernel shares, and prices only set the length of a download's turn.** An earlier prototype lost 3 to 8% of the bytes to ceilings from prices. Turns lose none. They also give the promise that a household which wants less than an equal share gets it, with no rate to compute.
- **A household has three classes in each direction:** its plan, and under that its calls and its bulk. The calls' class is sure of an equal share, so it never waits for a turn. Flow queueing would not do: beside four flows of its own household, a call would get a fifth of the share.
- **Streams of the API pass through a class with no limit inside the tree.** HTB charges their bytes to every ancestor, so households give way at once.
- **eBPF, and not u32.** Only eBPF can read a clock, so only it can fail open by itself. Its counters are in shared memory, so the gate dumps no classes. The program is assembled in Python, and needs no compiler.
- **A download is a household that asks for nothing.** Any upward TCP or QUIC packet over 128 bytes is a request. The prototype sampled queues a hundred times a second, and knew a BBR download 30% of the time. A download in pieces now counts as a film, which only costs the bias.
- **One TBF above the HTB splits offloaded packets,** so weights hold whatever the leaf queue is.
- **The relay takes a link's limit from the gate's report,** and puts up no fence of its own there.

## Results

### The benchmark

`python -m benchmarks.sectors fixed told airfare`, on a quiet AMD EPYC with 32 cores, six evenings at once. The old gate (`304b185f`) and the new one (`9de551a7`) ran in turn on the same nine seeds, which were drawn after all tuning: 197771, 886077, 217904, 130811, 601945, 931225, 403221, 435340 and 618642.
Each cell has the median with Cubic and then with BBR, or the range over both. Ratios are to the fixed tree, whose queues are FIFOs. [The manual](../docs/gate.md#measured) has the new gate's ranges.

| target | the tree, told each rate | the old gate | the new gate |
| --- | --- | --- | --- |
| dry video, 1.1 times | 1.00, 1.00 | 1.12, 1.05 | 1.13, **1.04** |
| video in a fade, 1.7 times | 1.77, 1.64 | 1.93, 1.80 | 2.15, 1.85; **five runs of 18 miss** |
| runs frozen for longer, none | 0 | 5 | 0 |
| each sector's bytes, 0.9 times | 0.84, 0.83 | 0.64, 0.71 | 0.93, **0.88**; **ten runs miss** |
| dry downloads, 0.75 times | 1.00, 1.00 | 0.61, 0.74 | **0.72**, 0.81 |
| a call's loss in any 15 s, under 1% | 19 to 34 | 8 to 26 | 0 to 0.2 |
| its added p95, 50 ms | 489 to 804 | 437 to 1,230 | **56**, 40; **eleven runs miss** |
| a fade is followed, 2 s | never | never | 0.4 to 1.3 |
| 90% is in use again, 5 s | 0.1 to 1.0 | 4.1 to 12.2 | 1.2 to 3.0 |
| a page when dry, s | 0.7 to 0.8 | 0.26 to 0.36 | 0.33 to 0.40 |
| % of a core, with the relay | | 23 to 28 | 12 to 14 |

No run meets every target. "Never" means that a call beside its own household's download never had three calm seconds.

- **The two dry targets exclude each other on most seeds.** Downloads had 0.26 to 0.6 times the other traffic's bytes, and the link is full under both shapers. Under 0.4, a tenth more video costs more than a quarter of the downloads. One weight also cannot suit both kinds of TCP: it gives Cubic too much video, and BBR too little.
- **Video in a fade** has 1.2 to 2.4 times the fixed tree's, and always more than the told tree's. The runs that miss are those where the fixed tree does well, so that the told tree has only 1.1 to 1.5 times. Downloads are already down to a quarter there.
- **No fair shaper gives each sector 90% of the fixed tree's bytes under a faded tower.** There the fixed tree lets the sector with more connections take the other's share. With a tower's sectors together, the worst run has 0.88, and five miss.
- **A call's delay is mostly missed as an upload begins.** The gate is told no upward rate, so TCP's slow start fills the radio's queue for about a second before the first cut. That is over 5% of 15 s. The probing that follows stays near 60 ms at its peaks. Three runs had their worst moment in the fade or on the longer route.
- **A longer turn for a household that has lately used little** took a page from 0.7 s to 0.4 s. It came together with a margin under the interface's pace of 0.3% in place of 1%, and the two were not measured apart.
- Earlier runs on two other seeds chose `download_weight = 0.05`. At 0.08, video was 1.00 and 0.98, and downloads 0.97 and 1.05.
- With `--rough` radios (seed 3, weight 0.036) an early version kept 82% of the bytes in its worst sector and phase, and calls gained 53 ms. With `--no-timestamps` (seed 2) the bytes were the same as with them, and a call beside the upload gained 69 ms. Neither was run again.

### Trying to close the misses

Three gates ran beside the fixed tree on eight seeds with Cubic and four with BBR, 24 evenings at once on 32 cores. Each cell has the median with Cubic and then with BBR. These seeds were used to compare the variants, and none of the variants was kept.

| | the defaults | `download_weight` 0.057, and `DRAIN_S` 0.15 | the same weight, `DRAIN_S` 0.12, `LEAST_SHARE` 0.15 and `SAFE_SHARE` 0.97 |
| --- | --- | --- | --- |
| dry video, 1.1 times | 1.10, **1.06** | **1.08**, **1.04** | **1.08**, **1.03** |
| dry downloads, 0.75 times | **0.73**, 0.80 | 0.78, 0.85 | 0.78, 0.86 |
| each sector's bytes, 0.9 times | **0.77**, **0.75** | **0.77**, **0.74** | **0.78**, **0.75** |
| the same, with a faded tower's sectors together | 0.95, 0.95 | 0.91, 0.91 | 0.93, 0.95 |
| a call's added p95, 50 ms | 32, 37 | 41, 33 | 33, 33 |
| its worst run, ms | **62** | 47 | 42 |

- **The weight only moves along one line.** The link is full under both shapers, so video's gain is the downloads' loss. No weight meets both targets with BBR, and with Cubic the window is narrower than the spread between seeds.
- **The worst sector was under the faded tower in 11 of the defaults' 12 runs.** That figure follows how unevenly the seed has dealt out connections, and it is lower on these seeds than on the nine above.
- **A call's delay met its target in 11 of 12 runs with the defaults.** The miss was at the start of a fade. I did not find which change since `9de551a7`, or whether only the seeds, account for that. A quicker drain had no miss, but in 12 runs that is no proof, and it cost bytes.
- **A run on five fresh seeds was spoilt,** since 30 evenings at once overloaded the host. Even dry calls gained 300 to 770 ms. Its medians were 1.06 and 1.09 for dry video, 0.82 and 0.87 for downloads, and 0.90 and 0.91 for the worst sector. Video in a fade was 2.12 and 2.03, against 1.85 and 1.78 for the tree that is told each rate, whose worst sector had 0.86 and 0.82.

### Tests that failed under noise

| test | cause | afterwards |
| --- | --- | --- |
| Two gates' uploads, 4 of 14 | The product. An upload counted as a film, and films yield only at a wait of 90 ms, so the test passed only while the price was still on its way. A quicker price made it fail in 9 of 10. A long upload now pays a download's price. | 0 of 10 |
| Weights at a later hop, 4 of 4 | The test. Its 5 s included the start of the gate's process. | 0 of 2 |
| A long download beyond the last relay | It did not fail in 18 runs. The least was 4,974 kbps against a limit of 4,961, so the margin is thin. Not traced. | |
| A call beside uploads, with no timestamps, 3 of 10 at `cb7cfd6a` and 4 of 10 now | In the one trace that I read, the gate blamed the downloads just after a pause, which undoes the uploads' cut. | Open |

A gate that started together with its relay also took a standing queue for the length of the route, in 3 of 5 runs. It probed for some seconds before it could count, and so thought the link idle. With that mended, none of 10 did.

### Where the control loop's time goes

`python -m benchmarks.tree`, once, on five cores of a machine that other work kept busy: 11% of a core when idle, 44% with 900 busy households, and 65% with 30 fades, in 88 MB. All 30 were followed within 0.9 s. The target of 20% is missed.
When busy, a sampling profiler put 23% in the tree's step, 22% in the kernel's changes of classes, 12% in sending probes, 6% in reading totals and 5% in judging answers. No one part would halve it, and nothing was changed.

### The soak

`make soak` now has calls and silences of a second. Its first run failed on two seeds of three: the relays' prices held downloads at 100 kbps on wires that were partly idle. With a floor of a quarter of an equal share, and no price on a wire under 60% load, one run of the same three seeds left no household worse off.

### What prices add over fixed weights

This is a second lab, of four equal sectors behind NAT, each with five players, one download and one call. Each row is one run, in Mbps.

| a download's turn | dry video | dry downloads | video in a fade | downloads in a fade |
| --- | --- | --- | --- | --- |
| the fixed tree | 1.92 | 21.8 | 0.58 | 13.8 |
| equal | 2.06 | 20.5 | 0.97 | 7.0 |
| 0.6 of a film's | 2.52 | 11.1 | 1.16 | 4.1 |
| by price | 2.36 | 14.2 | 1.17 | 3.9 |

Learning the capacity gives most of the gain. For the same video in a fade, prices leave downloads 28% more when it is dry. A fixed 0.75, run on overloaded cores, gave 2.29, 15.7, 1.09 and 5.1, so the gain is small.
In that lab an upload leaves its sector 19.6 Mbps, an upload plan of 2 Mbps passes 2.05, and a call within its share loses nothing.

### Shared air

These runs are from before prices travelled between relays, and show why they must. [The manual](../docs/packets.md) has later figures.

`make packets ARGS="valley --only airfare --seed 107"`, once each, with a weight of 0.036. The other rows are from `docs/packets.md`, and I did not run them again.

| evening | sharing | VMAF | worst player | call p99, ms | downloads, Mbps |
| --- | --- | --- | --- | --- | --- |
| `valley` | the new gate | 78.9 | 60.2 | 689 | 22.7 |
| | the old gate | 85.4 | 78.6 | 48 | 11.2 |
| | autorate | 84.4 | 72.4 | 45 | 21.0 |
| `ford` | the new gate | 78.3 | 54.8 | 330 | 23.4 |
| | the old gate | 83.3 | 77.8 | 14 | 5.0 |
| | autorate | 84.2 | 76.1 | 15 | 15.2 |

A gate sees a whole village as one link, and counts a queue only if every household is behind it. So it learns neither the deeper hops nor their airtime.

## What failed, and my wrong guesses

1. **A threshold of 15 ms collapses on real radios.** It was perfect on token buckets. On ns-3's 802.11 it scored 65 to 68 VMAF, with two minutes frozen. In the fluid model, 15 ms of jitter left 260 kbps of 19,000. Two rules mended it, and left 18,950:
   - Jitter is measured as the bend of three successive delays, and four times that is taken off each delay. With three times, and alone, this left 14,400.
   - A delay that goes faster than the cut could have drained it raises the capacity again.
2. **A learned link for each household,** so that delay itself would be the price on shared air, scored 57 on `valley`. That was before the rules for jitter, and I did not try it again.
3. **A price that moves by a share of itself is too slow.** Where other groups made up most of the path's price, a group stayed 1.5 times overloaded for a minute. A step is now a share of what the group's households pay for their whole paths. It is also divided by the part of the load that follows the price: without that, a sector with one download took 60 s to find its price.
4. **A player with segments of 4 s looked like a download in a fade,** and froze. One that has been making requests now gets 30 s in place of 8.
5. **Two gates filled one queue for good,** because each took a full queue's flat delay for a longer route. A flat delay now ends a trial only if the limit really held the senders back.
6. **The first benchmark had one download for five players.** Bytes are conserved, so 1.1 times the video then costs over a third of the downloads. I changed it to one or two downloads in each sector before any seed below was drawn. The two dry targets still exclude each other on most seeds: they need the downloads to have at least 0.4 times the video's bytes, and leave a narrow window even then.

## Calls beside oversold minimums

Two households had minimums of 12 Mbps on a sector of 14.8, beside a third download and a call of 0.9 Mbps. Each row is one run in a real kernel.

| the calls' class is sure of | loss when dry | loss in a fade to 8 Mbps |
|---|---|---|
| its share by weights that minimums have raised | 19% | 81% |
| its share as if no plan had a minimum | 19% | 82% |
| that, and 300 kbps in place of 0.2 before the call is noticed | 0% | 0% |

The second rule gained nothing alone. HTB charges borrowed bytes at the class's own rate, up to a debt of 60 s, and a new rate forgives none of it. So no call had its guarantee in its first minute. The tables under "Results" were measured before this change.
A modest TCP household is still squeezed. Its demand shows only once it has been given an equal share, and giving that to all would empty the minimums.

## How the gate's queue and the relay's fit together

A packet passes through the gate's queue, then the relay's, and then any of the operator's. The gate stays 0.3% under the pace that its relay reports, so the second queue stays empty.

| option | why it was or was not chosen |
| --- | --- |
| The households' HTB as a leaf of the relay's queue | Streams would no longer be charged to each link of the tree in the kernel, and a rebuild by either program would destroy the other's classes. |
| Only one IFB device for each packet, where the interface has CAKE | Streams and households would meet only in CAKE, and households would give way half a second late. |
| A veth pair in place of an IFB device | It clears the packet's priority, which names its class. |
| **An entrance device before the relay's detour** | Linux skips one tc action after an IFB device. The entrance uses that up, so a packet can pass through two. It also stands in for `clsact` beside SQM's `ingress` queue. |

Only the last was built. Its tests use a TBF in place of CAKE, which the tests' kernel lacks.

- **A dead relay frees households,** plans too, as was promised before. The gate renews its lease only while its relay answers.
- **A relay with a file and no `[gate]` table runs the gate in its own process.** That let the second implementation of plans go, with its two wrong answers: a weight under 1 did not hold, and a ceiling could count for each prefix. The price is that a roof no longer holds its own household's uploads, and that a gateway's own LAN must be named as an interface.
- **A mark on an upload counts only toward a granted stream's destination.** At first any mark counted wherever the relay had a neighbour, so a household could escape its plan. The gate hears of a stream up to a second late, so a household's marks are also believed for 2 s in every 32.
- **UDP that fills a share is a tunnel.** Counting all UDP but QUIC as calls gave a voice call 240 ms beside its household's VPN. Its large packets now move to the bulk class, if that is free.
- **Forged sources are not checked.** Newcomers are taken in at 400 a second at most, and replace idle households. With all numbers in use, the gate's tables take 132 MB.
- **Classes for every listed household at the start were a mistake.** The kernel takes up to 4 ms for a class among 24,000, under its network lock. With 3,000 households, a gate shaped nobody for 45 s. Lists of over 300 now wait for traffic. A test that added 16,384 households stalled the whole machine, and was replaced by one with no kernel.
- **A flood could black out a whole link after a cut.** Calls keep their share for four steps after a cut, and a flood of UDP counts as a call. Its class was sure of 97 Mbps under a link that had been cut to 3.9, so the link's class ran up a debt of 7.6 s, and sent nothing. The flood test of `tests/gate/test_plans.py` failed in 9 of 14 runs on busy cores, which had been put down to the cores. The kept rate is now at most the link's limit, or 5 Mbps if that is more, and 8 of 8 passed. Several floods at once, or one in a cut to well under 5 Mbps, can still run up a debt.
- **The gate could learn a dead relay's leftover pace.** It forgets what it has learned when a relay on the path is missed, about 3 s after its death. That relay's kernel keeps its pace for up to 4 s, and in 3 of 24 runs the gate learned it again in between. The household then had 3 of 20 Mbps at 5 s. The gate now ignores delay for 2 s after the relay is missed, and none of 48 runs was slow.
- **`ends_early` stays,** although the gate no longer uses it, since the API documents it.

## What remains

1. Add classes faster, or need fewer. Thousands of households that begin at once wait for a minute or more. With 3,000, 35% of all processor samples were in the kernel's `tc_ctl_tclass`, nearly all in walks of every class (`htb_walk`) and of a list in `flow_indr_dev_setup_offload`. Python's interpreter loop had 10%.
2. Cut an unstated upward link sooner at an upload's start.
3. Give a relay with no file its households' lanes by tc too. There the operator's firewall can still put them in one queue.
