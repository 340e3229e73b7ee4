# Trying unknown air

Three wrong answers had one cause: a relay found out what a link carries by sending real traffic into the queue that base layers share. This follows [counting each link](counting-each-link.md).

**The rule.** Air that a link has not carried is first tried with traffic that can be withdrawn before a queue is full. Streams cannot be withdrawn in under 0.3 s, and their layers are coarse, so they are never that traffic.

| who wants more | what is sent | what bounds it |
| --- | --- | --- |
| streams on a link that has overflowed | padding (`capacity/trial.py`) | It leaves only in answer to a receipt with a short wait, and at most half of what the queue was seen to hold is in flight. |
| downloads beside a stream | the downloads, 7% more in each 0.2 s (`capacity/shown.py`) | Each step needs a probe that waited under 5 ms. A wait of 15 ms withdraws the steps that eight clear probes have not yet followed. |

Thorough trains, the `Fade` state, the hold after a failed raise and the downloads' blind rise are gone.

## What it gains

The first four rows are from the packet models in `tests/radio/capacity`, and the last from real relays.

| case | before | after |
| --- | --- | --- |
| a hub's channel fades to 6 Mbps for two minutes | one or two later spells of loss | none |
| a Wi-Fi card's link fades under a base layer for 150 s | 14,769 packets lost after the first 15 s | none |
| a shaper with a burst of 1 MB, in a lasting fade | the fade seems over | It never does, up to 2 MB. |
| the right streams run after a fade to 1,200 or 2,000 kbps, in 32 runs | 29 | 32 |
| the first flood from a radio that claims 200 Mbps for 20 | about 650 base packets lost | none |

Downloads from a radio whose figure is true have the same rate after 6 s: 13,650 kbps, against 13,670 with `learn = false`. They take about 3 s to reach it, once in a relay's run.
After a fade, three streams have all their layers again in 3 to 13 s. A failed trial keeps a queue of about 20 ms for a second or two, about every 8 s.

## What it costs in ragged air

This is one busy evening of the second village on ns-3, with bridged radios whose bytes are not counted, on seed 1. One run of each cannot tell small differences from chance.

| design | % of base lost | % ruined seconds | picture | served | % control |
| --- | --- | --- | --- | --- | --- |
| before | 3.05 | 9.6 | 46.8 | 0.990 | 3.9 |
| a trial after every urgent cut | 1.17 | 3.1 | 43.5 | 0.899 | 8.5 |
| a trial only past what was carried at the last loss (chosen) | 2.20 | 9.4 | 45.1 | 0.965 | 5.6 |

A burst of starts made a queue, and the cut for that delay then stood for 23 s, since trials need calm within two hops. The last row also sends a relay's pairs with no pause between them, as Linux does.

## What no design avoids

**A shaper's burst that outlasts the trial.** In one history a fade has ended. In the other it lasts, behind a token bucket that holds more than the relay will send before it decides.
Every packet has the same fate in both, since a bucket with tokens is a fast link. In the first history the stream must have its layers within 30 s, and a preempted one its base layer, so the relay must decide after finitely many bytes. Waiting breaks that promise, and an admitted stream cannot be refused.
When the bucket runs out, the link does suddenly fall, which is the proved limit of a fade's first losses.

A reviewer accepted this only for a bucket that outlasts any trial which fits in those 30 s, so smaller ones stay a known issue. A trial sends a ramp and then a second at three quarters of the link's figure, which is 2 to 3 MB at 20 Mbps. A longer one would fill the free air for longer after every fade.

## Padding for downloads, which lost

The first design also measured each fenced link with padding, and paced it at `unknown_mbps` until then (`experiments/padding-before-downloads.patch`). It lost no base packet, and it would have covered a flood that turns to an untried link. But true figures took too long to prove:

| downloads beside a stream of 4 Mbps, from 6 to 16 s | padding | steps | `learn = false` |
| --- | --- | --- | --- |
| from one radio | 12,100 to 12,700 kbps, and 2,400 on starved cores | 13,650 | 13,670 |
| from two | 5,500 and 3,200 | 7,400 and 7,100 | 7,460 and 7,100 |

Python signs each packet of padding, so a busy processor looked like slow air. The receipts were enough traffic to start a trial the other way, and two trials beside full fences looked like an overload.
A stream's trial has the same weakness, but needs only a layer's worth of padding at a time.

## Wrong guesses

1. **The group's other load can be added to what a trial carries.** Behind a station's own queue, a link of 400 kbps then showed 870, and its stream came back. Padding now leaves in pairs, whose gap caps the result.
2. **Adding that load converges.** In full air it gained 5% a trial, and a preempted stream waited for minutes behind a lower rank. A link now takes its pairs' speed at once if that agrees with what it carried in the airtime that was left.
3. **Packets that are on their way take no room.** The first probe's round trip included other trials' queue, so the window grew by as much. The wait is now subtracted.
4. **A trial that finds less than the capacity may lower it.** Three stations that tried together each found a third. Only the pairs' speed lowers it now, and trials begin at random times over 4 s. With a mean of 0.6 s, they stayed in step in 2 runs of 8.
5. **A wait of 20 ms is early enough for downloads.** A shaper's burst hides another 20 ms, so they were four steps too far by then, and 6 of 208 base packets were lost.
6. **Quicker probes would hasten the second cut of an overload.** They gained 0.05 s. The time goes to the 0.6 s that the first cut needs to reach the senders, and to the queue.
7. **A queue surely holds two packets at the link's load.** Beside a rival, that was longer than the whole queue. The reviewer's 60 fresh cases had four with later losses on bridged radios. With the pairs' own gap in its place, they have one.
8. **A wait that recurs tells a limit from a hiccup.** Going on after the first wait kept a flood at the limit for longer, and it lost base packets in 4 runs of 5 under noise. Only a wait after a late tick, or one too long for the steps to have made, is now excused.

## What is left

- With every process paused for up to 0.4 s about every 4 s, the two floods from a radio that claims too much lost base packets in 3 runs of 10. Two lost one packet. The third lost a run of consecutive ones, and is not traced. Before, the second flood lost none but was too slow in 3 runs of 5.
- A queue of under about 15 ms, or 15 kB among several relays, has no room for even a pair of padding from each.
- A Wi-Fi card still raises upper layers on a chance. Six of those 60 cases, with queues of 150 kB or less and no demotion in the model, lose packets again.
- The steps are of an interface's pace, so a flood that turns to an untried link can use what its busy links have shown. They also count airtime that a granted stream is not using.
- A link's capacity counts other relays' loads at their own capacities. If those are far too low, it can be too high.
- Nothing here shortens the first losses of a fade, except that a short queue is now judged by the whole channel's load.
