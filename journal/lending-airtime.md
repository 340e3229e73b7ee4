# Lending airtime

**The problem.** With real players on 802.11, airfare lost to a tuned shaper at the gateway. On the evening that is now `valley` it had a VMAF of 80.5 against 85, a third fewer
downloads, and pages that took twice as long. A study found four causes. Relays granted only 53 to 71% of the claimed air, since a quarter was set aside for light traffic and the
estimator would not climb under TCP's bursts. Players then used two thirds of their grants, and nobody could have the rest. Newcomers started at 200 kbps. And a download was worth as much as a film.
[docs/gate.md](../docs/gate.md) describes what replaced all that, and [docs/packets.md](../docs/packets.md) has the final tables.

## Bytes or airtime

The study's prototype (`experiments/lending-by-bytes.patch`) lent bytes through a tree of HTB classes, as a shaper does. It drew level: VMAF 83.9 to 84.9, with a delay of 225 ms.
It could not do better, because HTB counts bytes, and in one village a byte for a far household takes up to four times the airtime of one for a near household. A tree that follows the paths is safe,
but lends little. A flat one lends freely, and overloads the far links. Linux takes a size table only on a root queue, so HTB cannot be made to count airtime.

So guards now tell a stream's home what the stream costs in each group, and the home works out ceilings in user space. We expected that to need a fast loop, and it does not.
Readings every 0.35 s did as well as every 0.12 s, because a parent class hands bytes back between readings.

## How the choices were made

Two runs of one setting differ by about 0.8 of VMAF, and the worst player by 3. Trying one thing at a time would have shown nothing, so most rows below come from experiments of 36 to 40 runs in which seven to ten
settings were varied at once. Each figure is the effect of one change on `valley`. Standard errors are about 0.3 for VMAF, 0.5 Mbps for downloads and 3 ms for delay.
`experiments/lending-variants.patch` has most of the variants.

| change | VMAF | downloads, Mbps | other delay, ms | kept? |
| --- | --- | --- | --- | --- |
| aim for waits of 25 to 50 ms in the radios, in place of 12 to 25 | -0.2 | +3.9 | +80 | no: 14 to 29 on fast links |
| keep back a fetching viewer's whole grant, and half as much again as it uses | +0.9 | -3.8 | -3 | no |
| let a viewer borrow only up to 1.5 times its grant | -1.3 | +6.6 | +4 | no |
| give downloads' ceilings 30% of slack | -0.5 | +2.4 | +11 | no |
| a download's weight of 0.06, in place of 0.03 | -1.0 | +2.7 | -3 | 0.04 |
| grants of up to 6.3 Mbps for downloads, in place of 2.5 | -0.6 | +3.1 | -1 | yes |
| downloads in the radios' background queue | -0.4 | -0.5 | -24 | no |
| a burst of 0.25 s for borrowers | -0.4 | +0.8 | +6 | no |
| a queue of at least 60 kB for viewers, in place of 15 | +0.7 | -0.3 | 0 | yes |
| a starting stream may take 35% of the airtime, in place of 10% | +0.6 | +0.5 | +5 | 18%; see below |
| capacity may reach 1.3 times the claim | +0.2 | +0.8 | -4 | no |
| RTS/CTS on every radio, and not only where relays choose it | -0.1 | +0.8 | +2 | no |

**Most settings only trade pictures for downloads,** at about 0.25 of VMAF for each Mbps. We kept the simplest rules, and set one weight so that downloads get about 90% of what the tuned shaper gives them.
That weight was chosen on `valley`. It is a matter of taste, and so it is the one setting that an operator may want to change.

**More airtime bought no picture.** That surprised us. With longer queues in the radios, a far viewer with a ceiling of 12 Mbps and a grant of 5 sent 2.4, with nothing queued at the gateway:
its TCP was limited by the round trip. What the near households gained, the far ones lost. A shaper that is tuned for picture runs the radios at 250 to 330 ms, and pays that price.

**What bounds the result** is the northern village. Its hub is hidden from the third rooftop, and waits in its radio grow once the load passes about 55% of the claimed airtime. Renditions are a factor of two
apart, and Shaka takes 18 s to show a new choice. With no downloads at all a shaper reaches 90, against 84.4 with them, so we recover about a third of what downloads cost.

## Capacity

The careful estimator holds still between rare steps, so that layers can settle. Under TCP it took 45 s to climb from 0.74 to 0.99 in one village, and ratcheted down in the other. A link that carries only borrowers now moves by a few percent each second.
With raises of 8% it oscillated by a quarter on `crowded`, so raises are small for 4 s after any queue. With cuts only at the congested link, the hub's two links fell to 0.2 while their neighbour rose to 1.15, so a group now moves together.

## Starts

A player picks its rendition from its first 128 kB, and keeps that choice for about 18 s. So the first second matters, in both directions.
- Too slow: a newcomer that had only its token grant stayed at the lowest rendition, with 3.2 Mbps granted a second later.
- Too fast: an origin in a village sent at line rate until its stream was admitted. Shaka chose the top rendition, and froze for up to 2.5 s in about one run of ten. At 4 Mbps it still overshot a grant of 1.85,
  ran its buffer dry, and then stayed below the rendition that it could afford for 30 s. We first blamed BBR for that, and gave the origin Reno, which changed nothing.
- Stuck: in about one run of twelve, that origin's viewer never left the lowest rendition. A queue had made its first round trip look long, so the origin gave it one track and meant to choose for it.
  The round trip then shortened, and the origin stopped choosing. It now remembers.
- On `crowded`, each newcomer's burst made the relays lower their capacities. A starting stream now has at most twice an equal share.

## Films and downloads

The prototype took any household that had not rested for 400 ms as a download. A player that is filling its buffer does not rest: with a limit of 10 s, two players of seven were taken for downloads, one of them for 33 s. And a throttled download seemed
to rest, when its TCP timed out. Counting requests cured both, since a player also fetches short things, and an endless download asks for nothing. Two mistakes were left. A call's packets looked like requests, so only TCP's and QUIC's count.
And a starved player can take over 8 s for one segment, so a download must also have drawn 1 MB.

## A crowd

With a first layer of 500 kbps, three of `crowded`'s viewers were priced out and never saw a picture. The curve now falls to zero in proportion, which gives each viewer equal airtime. A curve that evens out rates instead did not help the worst viewer, and
cost 1.6 points on the mean.

**We changed the measure after the first runs.** The mean VMAF of the frames that were shown rewards freezing: on `crowded`, the rival with the best figure was the one that was frozen longest. Frozen time now scores 0, for every row. The old measure is still a column, and on it airfare trails on `crowded`.

## Tuning the rivals

Each of the four shapers was played with four or five sets of totals on each evening, one to three times each, and the best set is in the evening's file. The optimum is flat. On `valley`, totals from 22 and 18 Mbps to 35 and 29 all gave 83 to 85.
The tables use other seeds. Rivals that favour viewers do so by four to one, as in the study. We also tried sixteen to one on `valley`, with downloads recognised in 10 s in place of 20.
The fixed shaper then had 84.6 and 84.8, and autorate 83.4. Four more runs of autorate, in which ns-3 fell behind, averaged 84.8. So airfare's lead there is nearer 1 point than the table's 1.9.

## Other checks

- **Layered video beside borrowers.** Two layered streams crossed `valley` for 108 s, through both fades. In three runs they lost 3 of 33,789 base packets, all at one fade.
- **Size.** With `experiments/households.py`, 3,000 households and 500 streams took 12% of a core in the gate. The relay took 30% once the streams had started, where it had taken 13 to 21% before it lent.
- **The harness misled us twice.** Without babeld's traffic, a rooftop's first ARP request could be lost to hidden senders, and one player in 70 never started. And Chromium will not start in a folder with a long name. Both looked like a row's failure.

## A second look: margins, crowds and a jammed channel

`experiments/crowds-and-margins.patch` has the variants of this section. The figures in the sections above are from before it.

### An evening that we had not seen

We wrote `hamlet` to check a small gain, and airfare scored **a VMAF of 7 on it, against 39 for an untuned shaper**. The code before this round did the same. One relay there has three neighbours that cannot hear each other, and a call crosses it.
The radios' voice queues stood at their limit of 0.5 s while each radio sent only about 100 packets a second. The estimator then cut every link to 5%, which did not help.
The voice queue hardly backs off, so the call's two directions collide again at each retry. The shapers just survive that, with a call p99 of over 100 ms. Our control datagrams use the same queue, and tipped it over.

Each row is one run of the evening's first 30 s.

| change | VMAF | call p99, ms |
| --- | --- | --- |
| none | 18 | 501 |
| capacity never falls under 30% | 3 | 501 |
| no TXOP for voice in ns-3, to see whether long reservations were the cause | 6 | 504 |
| only the call's downward direction in the voice queue | 31 | 499 |
| its upward direction in the video queue | 53 | 223 |
| no call in the voice queue | 74 | 388 |
| RTS/CTS from 119 bytes, or from 199, in place of 999 | 49, 43 | 495, 497 |
| unicast control datagrams as best effort | 47 | 426 |
| **both RTS/CTS from 199 bytes and best effort** | 66 | 69 |

We kept the last, but only toward a neighbour that hears a hidden sender, and not from a radio that sends layered video, where a cut must not wait in the queue. So a mesh that carries both layered video and calls
across such a relay may still jam, and we have not measured that. `hamlet` is no longer an unseen evening.

The rivals get the same RTS/CTS, and it helps them too. The shaper went from 39 to 56 on `hamlet`, so airfare, at 51 to 53, **still loses there**. Its queues are a fifth as long, and we have not tried letting them grow.

### Margins on `valley`

In 29 runs, eight settings were varied at once. Standard errors are 0.3 for VMAF, 0.4 Mbps and 2.5 ms. ns-3 was late for 2 to 3% of the time in a third of these runs.

| change | VMAF | downloads, Mbps | other delay, ms | kept? |
| --- | --- | --- | --- | --- |
| a lent link's capacity may reach 1.25 times the claim | -0.1 | +1.4 | -3 | yes, while base layers take under half |
| a resting film may wake to 70% of the airtime on offer, in place of 30% | +0.1 | +0.5 | 0 | yes |
| a short wait is 12 ms, in place of 8 | +0.3 | +1.5 | +32 | 11 ms |
| a download's weight of 0.06, in place of 0.04 | -0.2 | +1.2 | 0 | 0.036 |
| a starting stream may take 28%, in place of 18% | -0.1 | -0.3 | +3 | no: pages gained 0.2 s, but two players froze |
| a film may burst to 1.3 times its grant | 0 | 0 | +7 | no |
| no cut while the queue is draining | -0.3 | +0.5 | +8 | no |
| small raises for 8 s after a long queue | -0.1 | -0.5 | -1 | only after congestion, and for 20 s |

Letting films borrow only up to 5 Mbps before downloads cost 2.8 of VMAF for 4.7 Mbps, which is twice the usual price. With the rules above, a download's weight of 0.04 gave a VMAF of 85.6 and 15.3 Mbps in nine runs, as the rules took shape,
and 0.03 gave 86.2 and 13.0 Mbps in three. We chose a value between them, and the tables have fresh seeds. **The aims on `valley` leave only about 0.5 of VMAF or 1 Mbps to spare, which is no more than the noise in a mean of three runs.**

### An origin inside a village

In about one run of ten, its viewer scored 68 in place of 81. The quick start showed it 3.3 Mbps, it chose a rendition to match, and its grant was 1.85. A gateway follows a quick start with loans, but this relay has nothing to lend.
A stream whose relay holds little of the airtime now starts at 12% of it. The rest of the gap to autorate is fairness: a shaper never sees this traffic, so there it takes what it likes, and here it gets what its neighbours get.

### What bounds `crowded`

**The air carries about 60% of what the lowest renditions need.** The two viewers of the origin are admitted, and in nearly every run keep their base layers throughout. That leaves the six furthest about 160 kbps each, where a shaper gives everyone 190.

**A starved Shaka Player asks for more.** When its buffer runs dry, the sound plays on and frames are dropped. Shaka takes that for a slow decoder, and bans the rendition for 30 s. The next one up is all that is left, and that is banned in turn.
We saw players with 150 kbps fetch segments of 700 and then 1,400 kbps. That is why freezes last 20 to 30 s in every row. It is also why the VMAF of the frames that were shown *rises* with starvation: a player that never freezes at the lowest rendition
scores 49, and one that is starved scores 55 to 64. To draw level on that measure we would have to starve the viewers that we now serve.
As a check we turned the ban off, in one run each. That measure fell to 49.8 for airfare and 49.5 for autorate, and the longest freezes to 9 and 12 s. Our lead in the mean went as well, at 35.1 against 36.4, and our worst player had 19.8 against 27.6.
So we lead on `crowded` only with a player that is hurt this much by starvation. We do not carry more video than a shaper there.

| design | runs | VMAF | worst player | VMAF while not frozen | frozen, s | longest freeze, s |
| --- | --- | --- | --- | --- | --- | --- |
| autorate, viewers first | 1 | 23.0 | 13.6 | 57.8 | 553 | 30 |
| equal airtime, with a queue of 60 kB, as before | 2 | 25.6 | 10.9 | 56.5 | 462 | 34 |
| **equal airtime, with a queue of at most 0.5 s,** under several settings of the estimator | 16 | 26.8 | 11.8 | 56.7 | 437 | 30 |
| a curve that evens out rates | 2 | 26.2 | 12.9 | 56.6 | 462 | 30 |
| 125 kbps for everyone, and then 500 for as many as fit | 3 | 25.1 | 12.0 | 57.0 | 496 | 29 |
| 500 or 630 kbps for as many as fit, and the others share what is left | 3 | 29.5 | 6.6 | 54.7 | 336 | 36 |
| the same, but the others take turns of 600 kB | 2 | 27.8 | 6.5 | 53.1 | 366 | 72 |

Serving as many as fit is the mission's own idea, and it gives the best mean: in one run, eight of the fourteen scored 43 or more. But a gate cannot refuse a player, or make it wait. Shaka gives up for good after two timeouts, so a waiting household needs a trickle, and a
trickle sets off the bans. Turns failed for the same reason. We kept equal airtime as the default, because the aim is also the worst player, and [an operator can choose the other](../docs/gate.md).

Two smaller faults showed in the traces. A download that was priced out drew so little that the gate stopped its stream, and it came back as a film. And a slow page of 1 MB was taken for a download just before its end, and then took 30 s more.

### The harness

Giving ns-3 a real-time priority kept it on time, but it then hid a shortage of processor time: runs with a VMAF of 70 passed as valid. We took that back.
