# Room for households, and air that idled

## Upper layers beside frozen films

On `storm`, a film from the origin kept 7.85 Mbps of a backup link of 10, and five households shared the rest. Viewers' VMAF was 82.2, with 67 s frozen.

| option | verdict |
| --- | --- |
| A brake on streams that borrow while the price is high | One run gave 88.0 with no freezes. But the brake lowers the price that triggers it, no stream rises under a brake, and it did nothing for calls beside streams that do not borrow. |
| Streams pay the households' price | Not built. That price moves three times a second, and each move would change a picture. |
| Count households against the capacity | Not built. It would refuse starts and preempt base layers. |
| **Lower the ceiling of upper layers** | Chosen. Radios already have such a ceiling, so the protocol is unchanged, and a grant that is reported is still honoured. |

The rule is `model/room.py`, and gates use it too. Only known players and calls count. If every busy household did, each new download would dip a picture for the 8 s that it takes to recognise one.

One run of `storm` on five cores gave a VMAF of 88.9, a worst player of 77.1, no freeze, and downloads of 14.6 Mbps. A second, on a busier machine and with later code, gave 86.9, 72.8, no freeze and 16.0 Mbps. Both also had the change below.

## Air that idled under new downloads

`gate/test_evening.py` once had downloads at 9,694 kbps where it demands 10,485. Three at a time on five cores, it failed in two runs of six. The two commits that were suspected had nothing to do with it.
A new download's ceiling falls up to tenfold in 12 s. The price followed only the load, with a gain that suits seven slow hops, and such a controller lags a ramp by the ramp's slope over its gain.

Each demand now says how fast the price must fall for that household to keep its rate, and relays apply that in advance. The table has the load from 8 to 24 s in the fluid model, as a part of what fits.

| households | before | notice at the mean slope | notice at the present slope |
| --- | --- | --- | --- |
| one download | 0.75 | 0.87 | 0.89 |
| four | 0.78 | 0.90 | 0.92 |
| twenty | 0.73 | 0.86 | 0.82 |
| four, over seven slow hops | 0.57 | 0.75 | 0.75 |
| four, and a film | 0.71 | 0.83 | 0.84 |
| the valley of 250 | 0.77 | 0.82 | 0.82 |

The mean slope fell too slowly at first, and then overloaded the air by 6%, so the last column was chosen. What is left is mostly the price's overshoot after the downloads' first burst.
On real relays the downloads got 11,960 to 12,100 kbps in 13 runs, in seven of which the fifth began 2 to 25 s later than in the test.
