# 1,000 relays on 16 machines, with a power cut and a partition

**The design.** Every machine runs the same `airfare emulate`, with the list of hosts, its own index, one key and one start time. From the
scenario alone each works out the same placement, so they exchange nothing but the relays' own datagrams. Machines take strips of the valley
from west to east: a partition between machines then cuts the valley along a line, as a storm might, where a round-robin placement would cut
half of all links. Each runs the senders of its own homes, so a machine whose power is to be cut is given none. Its relays' `prices` and `thin`
lines are synced to its disk twice a second, and it rejoins by running the same command again.

**The run.** One run, of the `thousand` preset (1,390 streams in 120 s, about 1,000 at a time), on 16 virtual machines of 4 cores with an MTU of 1,500
and 62 or 63 relays each. The code was commit 3108935, with work in progress on the order of starts. The machines' links were tunnels, on top of
which the radios added the scenario's delay and loss. A probe between every pair of machines, every 20 ms, timed the faults:

| fault | when |
| --- | --- |
| One machine loses its power, and its unsynced writes: 62 relays | 54.5 s. They were up again, on their disks, from 61.5 to 61.8 s. |
| The network splits into 7 and 9 machines | From 86.51 to 86.57 s, by pair; healed from 101.56 to 101.67 s. The medians went into the audit. |

The radios were not told of either. The probe also showed 40 other gaps of over 0.2 s between pairs of machines, one of them a second long. They were
not listed as faults, so they counted against us.

**No promise was broken**, by `airfare audit` or by an independent check, which gave these figures:

| picture | served | reaction_s | queue_s | overfull | start_p99_s | cpu_percent (max) | pss_mb (max) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.929 | 0.950 | 1.45 | 0.05 | 0.002 | 3.0 | 0.60 (9.4) | 12.9 (22.8) |

Of the streams, 51 were refused and 30 preempted. 76 stalled after the power cut, the last of them 2.2 s after it. 73 of those resumed, 2.4 s after the
relays were back at the median and 3.9 s at worst. Only 4 of the restarted relays had held prices for long enough for that promise to be
checked, since the machine's strip is at the valley's edge. Processors differ among such machines, so the CPU figure is not comparable with one machine's.

**What went wrong.** We first had each machine generate the scenario from the seed, and got 16 different files: at that commit the generator
depended on Python's hash seed. Nothing in `emulate` would have noticed. Copy one file to every machine.
