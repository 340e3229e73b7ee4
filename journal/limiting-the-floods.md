# Limiting the floods of inquiries

## The problem

[Floods about silent neighbours](reading-at-either-end.md) fed on themselves on 802.11. A faded village of 24 relays that booted cold sent 510 kbps of control traffic a relay, and served nothing.
Counting showed why. It had about 1,500 silences in 16 s, and each flood cost some 20 broadcasts and 30 reports. So the village can afford about two floods a second in all, and a limit on each relay's own floods is the wrong shape.
But when a relay dies, all its busy neighbours must flood at once.

## The options

Each row is one run of the first 13 s of `airfare village --relays 24 --churn --rician-db 6 --seed 3`, with `simulate --air wifi`. One run of that air is noisy: rows with nearly the same number of floods served 0.25 and 0.46.

| rule | control, kbps | served |
| --- | --- | --- |
| 1.1.0 | 104 | 0.14 |
| no limit | 510 | 0 |
| one flood in 3 s from each relay | 167 | 0.08 |
| a wait that grows with all floods heard, and one copy of each datagram in a crowd | 126 | 0.26 |
| the same, but steep | 97 | 0.46 |
| [a wait that grows with the relay's own false alarms](experiments/silence/wait-after-false-alarms.patch) | 145 | 0.36 |
| a wait that grows with floods about live relays, by 1.5 s each, and idle relays in a crowd wait 7 s | 113 | 0.25 |
| by 4 s each | 105 | 0.27 |
| **and no flood in a crowd for 8 s after a start** | 103 | 0.36 |
| no floods at all | 85 | 0.46 |

The steep wait cannot tell a death from lossy air, so by our sums it would keep a start waiting for 16 s beside a dead relay in a crowd. False alarms can tell, but each relay must learn alone, and the air is full by then.
A flood about a relay that we have just heard is both shared and specific, so that is what counts. `linkstate/floods.py` has the rule.

A test of a death among 22 relays then failed, since relays that already had a cover flooded twice more while the dead one was only overdue. In a crowd such floods now wait as an idle relay's do.

## Other villages

These are one run each, of 25 s and with `--churn`. Each pair of figures is 1.1.0 and now. The first three seeds were in view while the constants were chosen, and the last two were not.

| village | served | control, kbps | slowest 1% of starts, s |
| --- | --- | --- | --- |
| 24 relays, faded, seed 11 (*) | 0.84, 0.87 | 45, 44 | 17.1, 13.8 |
| 20 relays, faded, seed 21 (*) | 0.58, 0.74 | 40, 40 | 14.6, 15.0 |
| 24 relays, steady, seed 12 | 0.99, 1 | 27.5, 30.0 | 3.4, 2.1 |
| 22 relays, faded, seed 31 | 0.71, 0.72 | 74, 48 | 20.6, 16.2 |
| 22 relays, steady, seed 32 | 1, 1 | 19.4, 23.7 | 5.3, 3.6 |

(*) Before that last change, which took the village of the first table to 98 kbps and 0.35.

So steady air still carries 9 to 22% more control traffic than at 1.1.0. In seed 32, inquiries and reports are 11% of the bytes. Longer tags cost about 6%.

## What it costs

A neighbour stays dark while its flood waits. In a simulated crowd of 12 whose neighbours each drop out for 3 s in every 12, the limit cuts control traffic from 55 kbps to under 20.
But a start beside a rival that is unheard for long is then answered late: after 34 s in an early version, against 2 s with no limit. That air carries floods for free, which 802.11 does not.
`test_a_start_beside_a_long_unheard_rival_is_answered_within_10_s_while_dropouts_hold_back_the_floods` is an expected failure. In clean air, four pairs of that crowd that lose each other at once delay a start from 1.3 to 5.5 s.
A fade on the unseen side is also heeded later by that wait.

Asking one common neighbour instead of flooding would cost about four datagrams, and would need no such limit. It was not built.
