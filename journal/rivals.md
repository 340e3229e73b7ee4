# Rivals

**The question.** Prices with holds are more work than any of the obvious alternatives. What do they buy?

`airfare compare SCENARIO --tuning` tries 44 settings of three rivals on the scenario itself, keeps each one's best by delivered
utility, and judges those and our own run with the same audit.

| rival | what it does | knobs tried |
| --- | --- | --- |
| dual gradient | Each group's price moves by a step times its overload, seen two hops late. Senders take the best layer at the summed price, as it reaches them. Nothing is held. | step 0.2 to 20; target load 0.95 to 0.6 |
| equal shares | The lowest rate climbs first. A cut travels from the fullest hop; a raise waits a round trip and an echo more, as a hold would. | room left by new layers, 0 to 5%; preference for layers already had, 0 to 40% |
| central solver | HiGHS, once a second, in no time, on measurements that are 14 hops (2.2 s) old when its answer arrives. | fills groups to 0.95 down to 0.75 |

**What their model leaves out.** Only airfare runs as a real protocol, with datagrams, loss, batching and disks. The rivals suffer
delay alone. They know their groups for free, one copy of each price serves all, and an all-knowing gate admits and preempts for them.
Equal shares are worked out for the whole mesh at once, which relays would need rounds to agree on. The controller never fails, and
its traffic costs nothing. There are no faults. All that flatters them. One thing counts against them: they do not thin streams in
flight, so their `queue_s` and `overfull` are worse than a version with thinning would have. Thinning does not affect `overload`.

**Results**, at commit 2523293, seed 1, one run each.

`evening`:

| allocator | setting | picture | overfull | switches | queue_s | promises |
| --- | --- | --- | --- | --- | --- | --- |
| airfare | | 0.980 | 0.000 | 1.86 | 0.00 | kept |
| equal shares | margin 0, discount 0.4 | 0.968 | 0.009 | 2.55 | 0.05 | kept |
| dual gradient | step 5, target 0.95 | 0.989 | 0.194 | 11.45 | 0.58 | `overload`, `queue` broken |
| dual gradient, careless | step 50 | 0.889 | 0.264 | 103.50 | 0.53 | `overload`, `queue` broken |
| central solver | ceiling 0.95 | 0.986 | 0.141 | 5.97 | 0.36 | `overload` broken |
| central solver, cautious | ceiling 0.75 | 0.942 | 0.000 | 6.62 | 0.00 | kept |

`drop`:

| allocator | setting | picture | overfull | switches | queue_s | promises |
| --- | --- | --- | --- | --- | --- | --- |
| airfare | | 0.993 | 0.000 | 0.75 | 0.00 | kept |
| equal shares | margin 0, discount 0.1 | 0.985 | 0.004 | 0.47 | 0.55 | `queue` broken |
| dual gradient | step 5, target 0.95 | 0.988 | 0.206 | 10.27 | 1.91 | `overload`, `queue` broken |
| dual gradient, careless | step 50 | 0.939 | 0.212 | 72.44 | 0.93 | `overload`, `queue`, `optimum` broken |
| central solver | ceiling 0.95 | 0.998 | 0.008 | 0.49 | 1.23 | `overload`, `queue` broken |

`served` was 1.000 throughout.

**What it says.**

- Two rivals have a better picture than ours, by up to 0.9 points. They get it by running groups overfull for a seventh to a fifth of an
  evening. `picture` charges that only as a proportional loss of rate, where a viewer would see stalls.
- The dual gradient kept `overload` at none of its 28 settings, even aiming at a load of 0.6: a new stream or a low price raises a rate
  before any group has agreed. Its utility is flat from step 1 to step 10 (166.2 to 166.5 on `evening`), so a smaller step than the table's
  gives nearly the same picture. At ten times the best step it swings every few seconds, and switches layers 100 times a stream-minute.
- On an evening the central solver kept the promise when filling groups to 0.75, but not to 0.85, and no ceiling tried keeps it in the drop.
- Equal shares with holds are the real rival: safe, simpler, and only 0.8 to 1.2 points behind, in a model that flatters them. Most of our
  safety comes from holds and cuts. Prices buy that last point.

**A wrong guess.** Our first dual gradient started each new group at a price of 0, as the textbook's fixed groups let one do, and
showed a backlog of 14 s on an evening. That was our model's fault, not the method's. It now hands a vanished group's price to the nearest
heir, as airfare does. On `shifting` that took its longest backlog from 8.3 s to 1.4 s, and its utility from 163.7 to 164.5.
