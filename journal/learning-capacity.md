# Learning capacity

**Question.** On ns-3's 802.11n, relays that believed their drivers lost up to two thirds of their video, and reported every
promise kept. How can a relay find what its links really carry, without losing packets to find out?

**Answer.** Watch each link's queue. Cut with the neighbours when it is long, raise only when every queue nearby is short and
the last raise is in use, and otherwise hold still. [docs/mixed-meshes.md](../docs/mixed-meshes.md#wi-fi) has the rules.

The meshes: a *cell* of 8 links that all hear each other; a *chain* of 7 hops; two *hidden* senders to one receiver; a link in
the *middle* of two that do not hear each other; a *ring* of five conflicts; and villages of 30 relays on three channels,
which `airfare village` draws from seeds 1 and 2. Figures are of the second half of 60 s. Utility is that of the grants.

## What the queue shows

We first held every capacity at a fixed share of the link's own, and watched the longest wait.

| | 0.6 | 0.7 | 0.8 | 0.9 | 1.0 |
| --- | --- | --- | --- | --- | --- |
| middle | | 3 ms | 5 ms | 8 ms | 50 ms |
| hidden | 14 ms | 19 ms | 37 ms | 516 ms | |
| village 2 | | 8 ms | 68 ms | 8% lost | |
| village 1 | 12% lost | 16% lost | | | |

No share suits them all. But with aggregation the wait rises well before anything is lost, so a relay can stop short of the
edge, where one that waits for loss must keep crossing it. Stopping matters twice over: each change of capacity costs
switches and control traffic, and ends the calm that a deal needs.

## Designs

`experiments/wifi_capacity.py` runs them all. Each cell is % lost, utility, switches a minute; seed 1, at about `9da02f1`.

| | chain | hidden | middle | cell | village 1 | village 2 |
| --- | --- | --- | --- | --- | --- | --- |
| believe the driver | 37, 3.3, 0 | 28, 6.2, 0 | 8.7, 9.5, 0 | | | |
| a fixed 0.74 | 7.8, 3.0, 0 | 0, 6.0, 0 | 0, 9.1, 0 | | | |
| each link alone | 0.5, 2.9, 1.7 | 0, 5.9, 0 | 0, 9.4, 2.7 | 0.2, 8.5, 0.9 | 1.3, 5.4, 3.5 | 0.1, 6.0, 1.7 |
| alone down, together up | 0.1, 2.9, 1.3 | 0, 5.9, 0 | 0, 9.4, 1.2 | 0, 8.4, 0 | 0.7, 5.6, 1.6 | 0, 5.6, 0.4 |
| the whole group at once (chosen) | 0.2, 2.9, 1.7 | 0, 5.9, 0 | 0, 9.3, 1.3 | 0, 8.3, 0.5 | 0.3, 5.6, 1.5 | |

On the small meshes the three learners are close. The group's design wins where it matters, in the dense village, though on
one seed. Our first version had links cut alone, and showed the harm: on the chain, the link that hidden senders drown fell to
0.30 while its rivals climbed to 1.0, so that its streams paid for everyone. A link that makes way gives up only 6%, since in
a village two hops reach most of a channel.

We did not build the cleanest group design, in which a congested link reserves air in its groups and leaves all capacities
alone. It would distort no price, but it needs a new fact in the protocol, the planner and the deals.

## Wrong guesses

- **Cutting by how fast the queue grows.** In theory that gives the overload exactly. In practice one burst of retries looks
  like a fade, and healthy links were halved. Cuts now start small and deepen.
- **Trusting the driver's bitrate on an idle link.** It was that of some old frame, so links began at a tenth of their
  capacity and half of a village's starts were refused.
- **Cutting while starts are decided.** Twenty-four starts in 2.4 s fill the channel with control traffic. The cuts for that
  refused the last two of them.
- **Raising while the group is 80% full.** The planner does not take small gains, so village 2 climbed to 0.99 with its traffic
  almost unchanged. Then a calm came, the deal filled it all at once, and 1.6% was lost. The bar is now 88%.
- **Returning to 95% of the share that failed,** however deep the cuts had gone. Village 1 failed again every 15 s.
- **Blaming the air for our own traffic.** The cell was congested every 18 s, at any share. It was the flood of claims at the
  start of each calm, which took 37% of the air, caused a cut, and so ended the calm. Neighbours now take turns, and the
  cell's control fell from 4.9% to 3.1% with no packet lost.
- **Sending each datagram on one channel only** (`experiments/one-channel-for-each-reader.patch`). Relays that share two
  channels hear everything twice, which looked like waste. Without it village 1's control rose from 7% to 7 and 10%: the
  busiest channel kept its traffic, and the second copy had been covering for a third of the first being lost.
- **Letting a faint neighbour go after 10 s.** Two a second dropped out of hearing and came back, each with a whole board. It is
  now 40 s.

Learned steps also looked like fading to the policy, which left a margin for it on top of ours. A learned capacity now says so.

## Results

At `c55855e`, on seeds 1, 2 and 3. Every stream was served throughout. The last column is older: seed 1 with the counters
withheld, at about `793450a`.

| mesh | % lost | % of base lost | Mbps | utility | switches | % control | by probes: % lost, utility, % control |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cell | 0.00 to 0.09 | 0.00 to 0.07 | 40 to 42 | 8.34 to 8.40 | 0.0 to 0.5 | 1.7 to 2.6 | 0.00, 8.40, 2.8 |
| chain | 0.00 to 0.34 | 0.00 to **0.95** | 12 | 2.85 to 2.92 | 0.0 to 2.0 | 0.6 to 1.3 | 0.00, 2.85, 1.2 |
| hidden | 0.00 | 0.00 | 39 to 42 | 5.88 to 5.98 | 0.0 to 0.2 | 0.8 to 1.3 | 0.00, 5.98, 1.3 |
| middle | 0.00 to 0.02 | 0.00 | 78 to 79 | 9.34 to 9.36 | 0.9 to 1.1 | 0.8 to 0.9 | 0.00, 9.33, 1.1 |
| ring | 0.00 to 0.08 | 0.00 | 111 to 112 | 15.17 to 15.21 | 0.3 to 0.6 | 0.9 to 1.5 | 0.00, 15.14, 1.3 |
| village 1 | 0.09 to 0.27 | 0.00 to **0.36** | 32 to 34 | 5.56 to 5.81 | 2.1 to 2.6 | **5.9 to 6.3** | 0.09, 4.87, 6.7 |
| village 2 | 0.00 to 0.01 | 0.00 to 0.01 | 21 to 22 | 5.27 to 5.72 | 0.6 to 0.9 | 2.1 to 2.5 | 0.00, 4.49, 3.0 |

We aimed at 1% lost, 0.2% of base layers, 3 switches a minute and 5% of control. Four of the 21 runs miss. Village 1 takes too much
control on all three seeds. It also loses too many base packets on seed 2, as does the chain on seed 3: see [below](#what-bounds-it).
These meshes and seeds are the ones that we tuned on. At `793450a`, probes lost no more than counters, but in the villages they
settled a sixth lower.

## Villages that we had not seen

One run each. No start was refused, and at least 99.7% of wanted time was served.

| `airfare village` | % lost | % of base lost | Mbps | switches | % control |
| --- | --- | --- | --- | --- | --- |
| `--seed 105 --minstrel` | 0.06 | 0.08 | 39 | 1.5 | 2.1 |
| `--seed 107 --rts` | 0.44 | 0.00 | 57 | 1.8 | 5.1 |
| `--seed 103 --churn` | 0.08 | 0.00 | 57 | 3.7 | 9.5 |
| `--seed 104 --churn --rts` | 0.07 | 0.00 | 55 | 6.3 | 7.8 |
| `--seed 102 --fade` | 1.34 | 0.36 | 37 | 5.8 | 8.7 |
| `--seed 102 --fade --bridged` | 1.59 | 0.22 | 36 | 5.4 | 8.5 |
| `--seed 106 --fade --minstrel` | 0.88 | 0.45 | 37 | 2.9 | 3.3 |

In a fade, the link loses 60% from 30 s to 45 s and its driver goes on claiming the same. Seed 102 lost 10, 14 and 9% in the
fade's first three seconds, and base packets only in the first (5%); by probes, much the same. Under Minstrel, seed 106 lost 20%
and then 2%. On the chain and the hidden pair such a fade cost 4 to 8% for one or two seconds, and no base packet.

The way back is quick on those two, which had 90% of their rate again within 4 s. It is not in the village: 15 s after the fade,
seed 102 carried 40 of its former 50 Mbps. The links that made way wait out their patience, since nothing tells them that the fade has ended.

## What bounds it

- **Base packets are not always the last to be lost.** We followed every packet of the two runs that miss, in a copy of `ns3/` that
  logs each send, try and drop. In both, all the base loss is one spell of under a second on one link. The packets had waited
  out the 0.5 s that ns-3's queue allows. None had used up its retries, and no queue was full.
  - *The chain, seed 3,* lost 82, queued on r1 to r2 between 47.65 and 47.92 s. 54 were never sent, and the rest only twice. Radios dropped
    just 4 upper packets. The grants had risen to 13.55 Mbps at 34.5 s, and that ran clean for ten seconds before the queue grew. The
    first cut, at 46.3 s, lowered no grant: none fell until 48.3 s. Meanwhile demotion went on and off six times, and in the last gap
    333 upper packets entered best effort, ahead of the base packets that were lost. Then that queue sent no video for 0.22 s, and
    again for 0.33 s, while the same radio sent 27 background aggregates. We have not found why it paused.
  - *Village 1, seed 2,* lost 123, queued on r027 to r003 between 42.8 and 43.6 s. 80 were never sent. The link's share had risen from 0.53
    to 0.68 in the four seconds before. Upper layers were demoted throughout, but about three quarters of what the link carries is
    base layers, so there was little to put behind them.
- **Steadier demotion** removes the chain's base loss, but we have not adopted it. Each cell is % lost / % of base lost / utility.
  A change from the start gives a different run, which may never meet that overload, so the last column changes only from 45 s on.

  | the chain | seed 1 | seed 2 | seed 3 | seed 3, from 45 s |
  | --- | --- | --- | --- | --- |
  | as it is | 0 / 0 / 2.85 | 0.10 / 0 / 2.89 | 0.34 / 0.95 / 2.92 | |
  | demote for at least 1 s | 0.19 / 0 / 2.89 | 0.24 / 0 / 2.89 | 0 / 0 / 2.85 | 0.96 / 0 / 2.94 |
  | never demote | 0 / 0 / 2.85 | 0.30 / 0.05 / 2.92 | 0.02 / 0 / 2.94 | 0.18 / 0 / 2.89 |

  Holding it for a second nearly triples the loss of that overload, to just under our aim. Never demoting gives up what protects base
  layers [in a fade](marks-and-wifi-queues.md). We tried neither on another mesh, nor in a fade.
- **Control in a dense village** is 2 to 5% while nothing changes, and 15 to 40% for a second or two whenever layers rise, since
  every raise of a budget asks all neighbours for an answer. Viewers who come and go keep it there. Village 1 averages 6% even without them.
- **A hundred relays** with 80 streams lost 0.1% (0.01% of base layers), with a utility of 21 and control at 8.1%, on one seed, just
  before the bar for raising was moved. One start in 80 was not served. In an earlier run three were refused, long after they
  asked, while the starts' own control traffic filled the air.
- **A village's first seconds** can lose 10 to 40%, base packets too, while two dozen starts are decided at once.
- **Real drivers differ.** mac80211 runs CoDel on its queues, and drops at waits that ns-3 rides out. There the estimator will
  meet loss sooner, and settle lower. Nothing here has measured that.

## Every mesh and evening that was measured

These are runs of `airfare simulate --air wifi`. Figures in bold miss our aims. The meshes are described above, and they and
their seeds are the ones on which the rules were chosen.

**In still air,** over the second half of 60 s, on seeds 1 to 3 at `968fec6`. Every stream was served throughout.

| mesh | % lost | % of base lost | Mbps | utility (aim) | switches a minute | % control |
| --- | --- | --- | --- | --- | --- | --- |
| *aim* | 1 | 0.2 | | | 3 | 5 |
| cell | 0.00 to 0.02 | 0.00 | 41 to 43 | 8.39 to 8.49 (8.3) | 0.0 to 1.5 | 1.8 to 3.1 |
| chain | 0.00 to 0.01 | 0.00 | 12 to 13 | 2.91 to 2.93 (2.8) | 0.0 to 0.7 | 0.7 |
| hidden | 0.00 | 0.00 | 41 to 42 | 5.98 (5.8) | 0.0 | 0.3 |
| middle | 0.00 to 0.02 | 0.00 | 77 to 81 | 9.31 to 9.37 (9.3) | 0.8 to 1.5 | 0.8 to 1.0 |
| ring | 0.00 to 0.04 | 0.00 | 106 to 111 | 15.02 to 15.19 (14.8) | 0.6 to 1.1 | 1.2 to 1.3 |
| village 1 | 0.00 to 0.30 | 0.00 to 0.18 | 32 to 33 | 6.67 to 6.81 (5.5) | 1.2 to 2.9 | 4.8 to **6.2** |
| village 2 | 0.00 | 0.00 | 21 to 23 | 5.35 to 5.76 (5.0) | 0.0 to 0.9 | 2.1 to 2.6 |

Village 1 has a link that senders too weak to be heard keep drowning. Each time its group backs off and climbs again, the raises cost control traffic. It misses our aim on two seeds of three, and by more than at `766372e`, where it took 5.1 to 5.2%.
Its weak neighbours also come and go, and [letting them go sooner](neighbours-at-the-edge-of-reach.md#letting-go-sooner) did not clearly help.

**On a busy evening** of 120 s under Minstrel, at `766372e`, viewers come and go, a quarter more join within one second, and five links in use each lose 60% for 5 to 12 s. The whole run counts. A stream's
second is *bad* if it loses over 2% of its packets, and *ruined* over 10%. A *spell* is a run of bad seconds. *Picture* is the mean quality of the layers that arrived whole, over all wanted time.

| evening | % lost | % of base lost | % bad | % ruined | longest spell, s | picture | served | switches a minute | outages a minute | % control |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *aim* | 0.2 | 0.15 | 3.5 | 0.5 | 4 | 58 and 55 | 0.94 | 8 | 0.05 | 9 |
| village 1, seed 1 | 0.07 | 0.11 | 2.0 | 0.24 | 2 | 59.8 | 0.950 | 5.6 | 0.00 | 7.2 |
| village 1, seed 2 | 0.08 | 0.07 | 1.6 | 0.07 | 3 | 61.0 | 0.983 | 4.7 | 0.00 | 6.9 |
| village 1, seed 3 | 0.04 | 0.04 | 0.6 | 0.11 | 1 | 62.6 | 0.977 | 4.7 | 0.00 | 7.9 |
| village 2, seed 1 | 0.10 | 0.11 | 2.5 | 0.07 | 1 | 58.4 | 0.979 | 6.7 | 0.00 | 5.6 |
| village 2, seed 2 | 0.14 | **0.17** | 2.6 | 0.23 | 2 | 55.1 | 0.963 | 7.1 | 0.00 | 5.2 |
| village 2, seed 3 | 0.13 | 0.13 | 2.5 | 0.20 | 3 | **53.8** | **0.936** | 5.8 | 0.00 | 4.7 |

Three of these were played again at `65364ff`. Village 1 on seed 1 and village 2 on seed 3 met every aim, and village 2 on seed 2 again lost **0.17%** of its base packets. None has been played since RTS/CTS began to cover shorter frames.
At `6a1825c`, seed 1 of both villages had a picture of 52.0, and lost 0.45% and 0.36%. What is still lost is lost in fades, mostly of village 2's trunk, and
[the journal](a-brake-for-fades.md#what-bounds-it) says what bounds it.

**Other evenings,** on seed 1 at `50b0a73`. The first three are `airfare village --seed N`, on which no rule was chosen.

| evening | % lost | % of base lost | % bad | longest spell, s | picture | served | % control |
| --- | --- | --- | --- | --- | --- | --- | --- |
| village 201 | 0.17 | **0.32** | 3.3 | **10** | 75.0 | 0.988 | 6.7 |
| village 202 | 0.10 | 0.10 | 1.3 | 2 | 75.3 | 0.987 | 5.6 |
| village 203 | 0.09 | 0.15 | 2.9 | 2 | 62.3 | 0.983 | 7.8 |
| village 1, CoDel | 0.05 | 0.06 | 1.2 | 2 | 62.6 | 0.979 | 7.8 |
| village 2, CoDel | 0.18 | **0.23** | 3.5 | 3 | 58.7 | 0.981 | 5.6 |
| village 1, fast fading (`rician_db` 10) | **0.67** | **0.98** | **7.1** | 4 | **47.4** | **0.856** | **14.7** |
| village 2, fast fading (`rician_db` 10) | 0.17 | **0.23** | **3.9** | 2 | **48.8** | **0.893** | **10.8** |
| village 2, bridged radios | **1.08** | **1.10** | **14.1** | **10** | **46.6** | 0.967 | 6.2 |

CoDel costs no control traffic. Fast fading still about doubles it, and slows starts. Bridged radios have neither RTS/CTS nor the brake here, so turn RTS/CTS on where `airfare doctor` advises it.
