# Traffic that nobody reserved

A second look at [the gate that fails open](a-gate-that-fails-open.md) found three costs of it, and two faults. All figures are from namespaces, in single runs unless a range is given.

## It crowded streams in shared air

The pace that divides a channel needs a paced link with a stream that does not borrow. `tests/gate/test_shared_air.py` has the other cases. Four rooftops share one FIFO of 20 Mbps and 0.25 s,
and a download of ten connections has no stream. Each figure covers 15 s, from 6 s after the download began.

| the download's link | before | with the throttle | the download, before and after |
| --- | --- | --- | --- |
| has no stream | 2 of 782 base packets lost | 0 | 15.4; 12.9 to 14.5 Mbps for these three |
| has only a borrower | 7 of 781 | 0 | 15.5 |
| is not paced | 10 of 781 | 0 | 15.3 |
| has no stream, and is beside a film with a base layer of 6 Mbps | the film had 2.1 Mbps | 13.3 to 14.2 | 17.1; 2.9 to 3.2 |

The first version of that test passed with no protection. Its server was on the rooftop, and Linux limits what a local connection may have in a queue.

| option | verdict |
| --- | --- |
| a standing third of the spare air for a link with no stream | Not built. It would take two thirds from every household near any video, whether or not the air was full. |
| beacons that say what each interface sends, and ceilings just above that | Not built. It needs the air's true capacity, which a link with no stream has not learned. |
| cut on the `Strain` that beacons already carry | Not built. A gate's own loans cause that strain, so they would push an unmanaged household down to 5%. |
| **a link with an app's stream reports its queue, and relays within two hops slow their lanes** | Built. It measures the harm itself, so it needs no model of the air, and a mesh with only a gate's streams never uses it. |

A gate's streams that pass through got lanes of their own, since their homes already slow them.

It reacts, so a sudden flood can still fill a shallow queue once. It hears nothing from a link with `learn = false`. It also cuts deeper than a lender does, so a borrower that never rests wins more than its grant,
as the last row shows: half of what the grant leaves would be 6.6 Mbps. A higher threshold, three times a lent link's slack wait in place of two, changed little.
The standing fence in [experiments/gate](experiments/gate) would mend both. None of this was tried on 802.11.

## Other traffic had 4.4%, and not 5%

| option | cost |
| --- | --- |
| the radio reports 4% less capacity | Three lines, but 4% of every paced link, loans included. Base layers that take 86 to 90% of a link would be refused. |
| the radio's brake, left on | A brake lets no stream rise. |
| **a ceiling of 91% on apps' upper layers, over the links of one radio** | Up to 4% of a paced link that apps alone fill, or the layer that would have crossed the line. |

The ceiling limits a stream even when another hop holds it lower. Otherwise two hops would each see that it fits, and both would let it go.
It does not help where several senders fill one channel together, since none of them reaches 91% alone.

## Downloads took a ninth of a film's speed

A gate's grants are no floors on the wire. So a film that woke up shared equally with the downloads until the next reading of the loans, a quarter second later.
One household fetched 1 MB every 2.5 s, beside six downloads on 12 Mbps:

| | its fetches, Mbps | the downloads |
| --- | --- | --- |
| 1.1.0, with floors | 4.1 to 4.3 | 8.1 to 8.5 |
| equal turns | 3.7 | 8.6 to 8.7 |
| **a download's turn is a quarter of the others'** | 4.2 | 8.1 to 8.4 |

Floors would leave newcomers 5% of a full link, which is too little to earn a stream. Turns give films as much back, and a household with no stream still has a film's turn.

`make packets` could not decide this on four cores. On `valley`, ns-3 was behind for 8% of the time with equal turns, and for 15% with 1.1.0. Their VMAF of 82.8 and 83.4 proves nothing. Nor do the 83.0 and 84.0 of two runs with all these changes, which were behind for 10% and 7%.
Their worst players had 65.9 and 76.5, against about 74 before.

## Two faults

- **A dead home held its films to their last ceilings.** The lease freed only a gate's households, so a viewer of the origin kept 1.9 of 20 Mbps after a fade. It now frees every packet that has a film's mark.
- **A gate that started with its relay missed the old gate's streams.** It looked once, at a listing that was not yet whole. After an upgrade one household had two streams, and 13 Mbps beside its neighbour's 5. It now keeps looking.

That upgrade also adopted the classes of 1.1.0, in which small packets have another parent. A relay now builds its classes anew unless they have its own layout.
