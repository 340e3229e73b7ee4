# Prices between relays

## The problem

[The new gate](households-pay-prices.md) saw a village as one link. On simulated 802.11 it was 5 to 7 points of VMAF behind the gate that started streams, and its calls had a p99 of 330 to 690 ms.

## The design

The code is `radio/pricing/` and `gate/quotes.py`. It has its own datagrams, and changes nothing in the streams' protocol.

- **Each radio keeps one price,** for the links of which it hears either end. There is no steward and no election, since two radios that disagree only waste a little air.
- **Demands go down each path, and quotes come back,** about three times a second. Relays route them as they route the household's packets. All of it lapses in 3 s.
- **A link costs the highest price of its groups, and a path the sum of its links.** A sum over groups would count a hub once for each spoke.
- **The load is the interface's byte counter,** divided among its links as the demands and grants say. That needs no nftables, so a relay that only observes can do it.
- **A step is scaled by what households pay on their whole paths,** which each demand carries as a slope. So one gain serves 1 household or 250.
- **A price leaps** to what households paid when they sent a load, times that load's excess. Both are equally old, so stale news does not repeat the leap.
- **There are two targets, learned from the wait.** Downloads yield to a short wait, and films only to a long one.

I did not build the alternatives. Stewards could have kept these prices, but that would have changed the timing of their datagrams. Gates could each have computed prices from relays' readings, but their copies would drift apart.

## Results

These are runs of `make packets` on six cores of a machine whose other 26 were busy. ns-3 kept time in all that are listed. Four more runs of `valley` were late, and one of `hamlet` was broken by my own mistake. The columns are VMAF, the worst player, seconds frozen, the call's p99 in ms, and downloads in Mbps.

| version | `valley` | `ford` |
| --- | --- | --- |
| the old gate, as published (means of 3) | 85.4, 78.6, 1, 48, 11.2 | 83.3, 77.8, 0, 14, 5.0 |
| the old gate on this machine, seed 107 | 82.7, 73.1, 1, 31, 13.6 | 81.5, 74.2, 2, 15, 4.4 |
| the same, seed 110 | 85.5, 77.8, 0, 33, 9.4 | 81.9, 66.9, 0, 12, 4.9 |
| **as landed,** seed 111 | 84.4, 72.2, 0, 36, 12.5 | 84.7, 75.2, 1, 12, 6.3 |
| seed 112 | 85.8, 75.7, 0, 34, 12.2 | 83.7, 79.3, 0, 14, 5.8 |
| seed 113 | | 84.2, 75.5, 10, 14, 6.4 |

The other evenings had one run each with the landed code. The old gate's figures for them are the published ones.

| evening | as landed | the old gate |
| --- | --- | --- |
| `hamlet` | 51.9, 33.5, 164, 37, 1.0 | 50.1, 29.9, 186, 243, 0.3 |
| `crowded` | 26.4, 0.0, 494, 26, 0.3 | 26.9, 10.2, 435, 28, 0.2 |
| `storm` | **82.2, 58.5, 67,** 26, 13.0 | 89.1, 76.7, 0, 33, 12.2 |

So the picture and the calls are back on four evenings, with as many bytes or more. The worst player on `valley` is 2 to 5 points behind, and `storm` is 7 behind. Delay outside the voice queue has doubled, to a p95 of 290 to 350 ms. I did not run `string`, or Cubic.

I tuned on `valley` and `ford` with seeds 107 to 110. Each step below ran once, and several changed more than one thing.

| step | `valley` | `ford` |
| --- | --- | --- |
| prices from senders alone, with the voice mark and RTS/CTS | 76.8, 54.0, 27, 32, 14.8 | 80.1, 68.1, 0, 25, 19.6 |
| groups with receivers, downloads in pieces known, downloads at 0.6; on `valley`, no throttle for priced traffic | 84.3, 71.0, 0, 33, 11.4 | 80.9, 73.1, 0, 14, 4.4 |
| one target, at a wait of 70 ms | 79.7, 62.8, 0, 35, 31.6 | 82.5, 66.7, 0, 13, 25.3 |
| one target at 30 ms, downloads at 0.3 | 85.9, 71.5, 0, 32, 13.8 | 81.8, 76.7, 0, 12, 6.2 |
| one target at 22 ms, films at 2.2 | 85.1, 68.6, 3, 31, 8.3 | |
| two targets, at 22 and 80 ms | 85.0, 77.8, 0, 35, 12.0 | 84.0, 80.5, 0, 13, 4.1 |
| a target leaves room to drain a queue | 85.7, 72.0, 0, 47, 12.8 | 85.3, 79.9, 0, 12, 6.6 |
| downloads come down gradually, and keep 16% | 84.8, 74.6, 0, 33, 12.4 | 85.5, 80.5, 0, 13, 6.1 |
| upward leaps | 85.1, 75.8, 9, 50, 13.1 | 82.4, 73.0, 9, 18, 7.2 |
| downward leaps, and downloads' excess counted in airtime | 84.7, 76.6, 0, 33, 13.3 | 85.7, 73.6, 15, 13, 6.3 |
| downloads keep 5 to 22%, and the long wait is 70 ms | 86.0, 75.3, 0, 37, 14.1 | 83.3, 76.4, 0, 12, 6.4 and 81.9, 76.9, 2, 13, 5.4 |
| floors, and unpriced traffic left out; on `ford`, 90 ms | 85.9, 75.9, 0, 41, 11.4 | 86.3, 76.7, 0, 13, 4.9 |

In the fluid model, 250 households behind three gates and seven hops of 150 ms settle at over 85% of what fits. A fade of 60% is followed within 2 s, on one link or on all, and on one link also with a fifth of the notes lost.

## A film from the origin

Stewards share the air only among streams. On `storm` an origin's film keeps 7.85 Mbps on a backup link of 10, and five households share the rest. The old gate's households were streams, and competed with it.

A patch held the upper layers of streams that borrow to about two equal shares while households' air is dear. In one run `storm` had **88.0, 74.7, 0, 27, 15.7.** On `valley`, in a run that was slightly late, the worst player rose to 79.8.
It was left out, because streams are promised their own optimum, and households only what streams leave. [A ceiling on upper layers](room-for-households.md) has since taken its place.

## What failed, and my wrong guesses

1. **Groups of senders alone punish the victim.** A sender that a hidden one starves sees the wait, and its neighbours pay. The hidden sender must be in the group, through its receiver.
2. **A wait need not follow the load.** A faded link beside hidden senders waits for 70 ms at any load. A single target at 25 ms fell to its floor, and cut films for nothing. A loose one let downloads slow the distant films, which fetched at 1 Mbps under ceilings of 20.
3. **The relay's throttle fought the prices.** It held households at 5% of a link while their price was 0. It now leaves priced traffic alone, unless a stream that cannot send again is near.
4. **Most downloads counted as films.** A stalled connection looked like a player's rest, and a download in pieces like its requests. Only a request after a rest or a short answer now counts.
5. **A paced link shows no overload,** only a load of 1. Weights stayed equal there until its price leapt on saturation.
6. **A first quote is short,** since it grows hop by hop. Slopes that were worked out from it made the price leap far too high. A gate now names no rates until the quote is whole.
7. **A faster fall of the price crashed it to 0** over slow hops. A flat top on the films' curve did the same.
8. **Pausing a download's descent while the price falls** made it swing, and broke the weights between gates. A steady descent over 12 s remains, and leaves air idle.
9. **Payers handed the air to a dead gate's household,** and fell to 0.5 Mbps beside its 13. Unpriced traffic now counts for at most a quarter of theirs. I checked the remedy only in the fluid model.
10. **`nft` 1.0 seems to merge `sport != 443 dport != 443` into one test.** QUIC got the voice mark, which flattered the probes' delay in the first three steps above.

## What remains

- Release packets in batches. That gained 5 points on `ford` in an earlier prototype, but needs `netem slot`.
- Prices do not cross plain routers between two relays, or pass between named rivals.
- Acknowledgements' links are not probed, although their waits also slow a film.
