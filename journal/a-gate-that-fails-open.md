# A gate that fails open

## The problem

Until a household had a stream, the gate held it to a "light rate" of 200 kbps, in one of 64 lanes. That made every failure of airfare the household's failure too. On babeld in namespaces:

| | no gate | 1.1.0 | now |
| --- | --- | --- | --- |
| a download behind a router with no relay | 79 Mbps | 0.3 | 78.7 |
| behind a stopped relay | 79 | 0.2 | 78.8 |
| 1,000 browsing households on idle cables: a page's median and p95 | 0.01, 0.02 s | 2.5 s, timeout | 0.01, 0.02 s |
| the gateway's relay meanwhile | | 80 to 99% of a core | 1 to 1.5% |
| an upload when an unused gateway goes off | 19 Mbps | 0.36 | 19.4 |

These are single runs of `gate.sh`, `many-households.sh 1000` and `two-gateways.sh` in [experiments/gate](experiments/gate). Meanwhile `doctor` and the map said that all was well.

## What each change gains

**No limit without a stream.** Raising the light rate to 100 Mbps, and nothing else, took the median page from 3.2 s to 0.01 s. The processor stayed full, at 137% of a core.
Traffic with no grant now goes to 256 hashed lanes that have no ceiling.

**Streams only for sustained use.** Any 32 kB used to start a stream, and starts and stops took the core. A household must now draw in 4 of 10 seconds. That also detects a full path for free, since
a player's fetches lengthen as its path fills. With five starts a second, a home's memory of stops cannot fill, so the gate's counting of stops and of records was deleted.

**Only lasting use is counted.** With 3,000 browsing households, listing them all every second took the gate 14 to 16% of a core. The kernel now counts a household only once it has drawn
for over half a second, and the gate takes 1%. Their pages' p95 was 0.26 s before that and 0.14 s after, against 0.08 to 0.11 s with no gate, in noisy single runs.

**A gate's streams have no guaranteed rate.** With one, an unmanaged household got what their grants left, which is 5% on a link that downloads have reserved. Worse, ten newcomers in that 5% would
never draw enough to get a stream. Options that were worked through and not built:

| option | why not |
| --- | --- |
| lanes ahead of loans, as before | A managed download keeps only its grant beside an unmanaged one: 6 of 80 Mbps. |
| grants, and equal turns for the rest | On 20 Mbps, the unmanaged one of two downloads gets 73% of its half. |
| a share for the lanes that follows their number | It needs every lane read all the time, at every relay. |

So households with and without streams take equal turns, and a stream only sets a ceiling. That let apps' borrowers keep their whole grants, where they used to yield above 81% of a link.
The price is that a household's film has no priority over an unmanaged download. Its effect on picture quality has not been measured.

**A lease in the relay's own rules.** A dead relay's classes keep the pace and the ceilings of its last moment. After a fade those are ten times too low. Now an nftables element times out after 4 s, and
all traffic with no grant then bypasses the pace. `tests/gate/test_fail_open.py` stops, kills and pauses each program in such a fade.

**A gate reports to its relay every second.** One mechanism gives `doctor`, the map and the metrics their facts, and lets the relay stop a silent gate's streams, whose grants used to climb.
Watching the gate's subscription would have missed a gate that hangs.

**A cap limits borrowing.** The gate had used caps to give back unused grants, which would now have held a household to 3.5 times its recent use. It starts a stream with a shorter ladder instead.
The first version stopped the old stream first, and a household that drew little then never got another. An outside run caught that.

## Shared air

The light rate had one real use: on a shared channel, it kept traffic that nobody had reserved for out of the air. Two hops took turns in one FIFO of 20 Mbps, beside a layered stream of 4 Mbps.
A household beyond the last relay downloaded over ten connections. Single runs of 15 s, with about 780 base packets:

| | base packets lost as it begins | after 10 s | the download |
| --- | --- | --- | --- |
| 1.1.0 (in the first, weaker queue) | 0 | 0 | 0.2 to 0.4 Mbps |
| no light rate | | 2 | 5.7 |
| and a stream as far as the last relay (`ends_early`) | 5 | 0 | 5.4 to 5.7 |
| and links paced to their share of the channel | 0 | 0 | 5.2 |

The first version of that test lost nothing even with no protection. Its queue counted bytes, and always had room for the video's smaller packets.

The pace is divided in proportion to reservations, so it needs no reaction, and the shares of any number of gateways fit together. But it would stop a near download from borrowing a far film's airtime,
so it applies only beside a stream that does not borrow. A ceiling on the lanes alone was rejected: loans and lanes would both count on the same spare air.

The fuller design is a standing fence for each bottleneck, with a class for each household. Its prototype, `fence.py`, served 3,000 households on 0.7% of a core, and lost none of 36,225 base packets in
a sudden fill. Waiting until a path is seen to be full lost 4% for 2 s. It was never joined to a relay. `results.txt` has its output.

## What could not be mended here

Other traffic is promised 5% of a paced link. But 95% in payload, 6% for headers and 1% for control leave 1% of the frames. Reporting 4% less capacity would mend that, at the cost of 4% of every link on every
evening, and of base layers that fit. The allocator should instead stop only upper layers at 91%. [It now does](traffic-that-nobody-reserved.md).
