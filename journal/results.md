# Results on the reference valleys

The reference valleys were written apart from this project, and are harder than our own presets: more streams share each
village. An independent checker judged these runs. The protocol is that of commit `0b650e0`, unless another is named.

## The baseline

`b335c9b` is the first version that carried an evening on real processes. It and `f450d65` were run alternately on a
quiet machine of 32 cores, each once on three seeds of `evening` that no tuning had seen.

| commit | seed | broken | picture | served | switches | reaction_s | start_p99_s | control_kbps (max) | seconds to simulate (of processor) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `b335c9b` | 4 | 2 `refusal` | 0.961 | 0.992 | 1.97 | 1.40 | 6.29 | 9.1 (153) | 33 (501) |
| `f450d65` | 4 | none | 0.964 | 1.000 | 1.72 | 0.70 | 3.53 | 8.7 (144) | 24 (388) |
| `b335c9b` | 5 | 2 `refusal` | 0.961 | 0.996 | 2.16 | 1.40 | 6.13 | 9.6 (152) | 28 (429) |
| `f450d65` | 5 | none | 0.966 | 1.000 | 1.94 | 0.85 | 3.43 | 9.3 (148) | 20 (306) |
| `b335c9b` | 6 | 1 `refusal` | 0.960 | 0.996 | 2.06 | 1.40 | 6.26 | 9.5 (140) | 23 (379) |
| `f450d65` | 6 | none | 0.963 | 1.000 | 1.92 | 0.70 | 3.46 | 9.4 (128) | 20 (312) |

The ranges of the times overlap, so that gain is not established. On 600 real processes, seed 1, the baseline's protocol
broke no promise, with a picture of 0.961, 5.11 s for the slowest 1% of starts, 0.94% of a core and 14 MB.

## Simulated, seeds 1, 2 and 3

No promise was broken. Tuning used these seeds of `evening`.

| scenario | picture | served | switches | reaction_s | start_p99_s | calm_share | control_kbps_max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| hamlet | 0.997, 0.991, 0.994 | 1.000, 1.000, 1.000 | 0.52, 1.14, 0.56 | 0.00, 0.00, 0.00 | 2.41, 2.30, 2.26 | 1.000, 0.982, 0.995 | 26, 34, 30 |
| calm | 0.993, 0.996, 0.994 | 1.000, 1.000, 1.000 | 0.56, 0.39, 0.43 | 0.00, 0.00, 0.00 | 3.14, 3.01, 3.25 | 0.994, 0.997, 0.997 | 81, 69, 90 |
| drop | 0.987, 0.988, 0.985 | 1.000, 1.000, 1.000 | 0.76, 0.77, 0.93 | 0.00, 1.00, 0.65 | 3.14, 3.01, 3.25 | 0.995, 0.997, 0.995 | 101, 94, 128 |
| evening | 0.967, 0.962, 0.957 | 1.000, 1.000, 1.000 | 1.67, 2.15, 1.97 | 1.00, 0.65, 0.70 | 3.10, 3.28, 3.39 |  | 122, 123, 181 |
| storm | 0.929, 0.930, 0.922 | 0.930, 0.930, 0.908 | 3.28, 3.45, 3.64 | 0.70, 0.85, 1.00 | 3.15, 3.17, 3.32 |  | 179, 123, 192 |
| crowd | 0.967, 0.967, 0.966 | 0.840, 0.850, 0.835 | 1.30, 1.49, 1.32 | 0.65, 0.85, 0.70 | 3.47, 3.52, 5.83 |  | 215, 213, 285 |
| hubs | 0.968, 0.967, 0.968 | 0.989, 0.993, 1.000 | 1.78, 2.00, 1.68 | 0.80, 0.60, 0.80 | 2.86, 2.76, 2.88 |  | 361, 363, 434 |
| thousand | 0.918, 0.915, 0.913 | 0.970, 0.959, 0.974 | 1.61, 1.53, 1.54 | 0.70, 0.80, 0.70 | 4.33, 3.61, 4.42 |  | 286, 290, 382 |
| faults | 0.910, 0.910, 0.901 | 0.911, 0.907, 0.919 | 4.73, 4.96, 4.96 | 0.70, 0.70, 1.00 | 3.21, 3.41, 3.49 |  | 237, 210, 273 |
| reroute | 0.909, 0.888, 0.906 | 0.881, 0.883, 0.876 | 4.98, 5.59, 5.27 | 0.70, 0.70, 1.00 | 3.15, 3.19, 3.31 |  | 223, 194, 268 |

## On real processes, seed 1

One process a relay (30 for `hamlet`, 1,000 for `thousand`, otherwise 600) on one machine of 32 cores. No promise was broken.

| scenario | picture | served | switches | reaction_s | start_p99_s | cpu_percent | cpu_percent_max | pss_mb |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hamlet | 0.997 | 1.000 | 0.39 | 0.00 | 2.75 | 0.73 | 2.03 | 11.43 |
| calm | 0.991 | 1.000 | 0.61 | 0.00 | 3.07 | 0.51 | 3.77 | 10.64 |
| drop | 0.987 | 1.000 | 0.75 | 0.70 | 3.24 | 0.49 | 4.46 | 10.75 |
| evening | 0.966 | 1.000 | 1.69 | 1.00 | 3.32 | 0.88 | 6.04 | 13.92 |
| storm | 0.930 | 0.930 | 3.32 | 0.70 | 3.49 | 0.86 | 7.24 | 13.37 |
| crowd | 0.966 | 0.839 | 1.29 | 0.70 | 3.34 | 0.85 | 8.44 | 13.05 |
| thousand | 0.916 | 0.970 | 1.63 | 0.70 | 4.51 | 1.82 | 11.53 | 15.80 |
| faults | 0.914 | 0.907 | 4.55 | 0.70 | 3.24 | 0.91 | 6.84 | 12.88 |
| reroute | 0.911 | 0.880 | 4.81 | 0.85 | 3.33 | 0.89 | 6.72 | 12.98 |

## The higher targets

| target | measured | |
| --- | --- | --- |
| `calm`: 0.99 of the optimum, and 0.95 of it in 4 s | 0.994 or more, in 2.7 s or less | met |
| `evening`: reaction 1.5 s; 12 kbps and 10 syncs a minute at the mean relay | 1.0 s; 9.0 kbps; 3.1 | met |
| `hubs`: picture 0.96 | 0.967 | met |
| `faults`: served 0.87 | 0.907 or more | met |
| `evening`, real: 1% of a core (10% at most), 15 MB | 0.88% (6.0%), 13.9 MB | met |
| `thousand`, real: 1.5% of a core | 1.82% | **missed** |
| `evening`: picture 0.975, with 1.8 switches | 0.957 to 0.967, with 1.67 to 2.15 | **missed**: [what bounds it](closing-in-on-the-optimum.md) |
| `thousand`: picture 0.94 | 0.913 to 0.918 | **missed**: the same unused air, of which base layers leave less |
| `storm`: picture 0.93 | 0.922 to 0.930 | **missed** |
| `faults`: picture 0.91 | 0.901 to 0.911 | **missed** on one seed |
| `evening`: slowest 1% of starts in 3.0 s | 3.1 to 3.4 s | **missed**: seven hops out and back, an echo and a save come to 2.9 s |
| busiest relay: 150 kbps on `evening`, 300 on `hubs` | 122 to 181; 361 to 434 | **missed**: [four copies of urgent news](finding-groups.md) |

## Chaos

Seeds 200,001 to 205,000 first failed twice. A start of low priority was starved by a stream of later ones until it timed
out, and a home crashed 10 µs after silencing an evicted stream, which then came back. Both were mended in `0b650e0`, and all
5,000 then passed. Of 5,000 fresh seeds from 300,001, **three fail**:

- 300710 and 300998, `optimum`. In the second, one step over two layers would pay, and the greedy fill leaves it out for a
  small one. The first was not traced.
- 302856, `stale`, by 0.2 s: three relays of one path crashed a second apart.

Seed 22359 still fails too, by 30 ms of `stall`: an eviction was lost with its home's disk while its only witness was down.

## The independent check, repeated

[Its five commands](independent-check.md), each on a machine of its own. Base layers, versions, finality, durability, caps, prices, overload,
admission, stalls and answers all held. Its two open findings remain. Two of five calms ended short of the optimum, at 87%
and 90%, each by less than one layer. And 6 of 355 preempted streams would have fitted but for starts that were then refused.
