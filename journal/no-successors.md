# Waiting in place of successors

[Successors](successors.md) let `send` go on under a new name while its home waited for a dead replica. Testers then found ten ways in which they exceeded or undid a confirmed cap or stop, or left a sender stalled. They are gone.

## Why no mend would do

A successor ran exactly when its home could not rule out a cap or a stop. It was safe only if nothing could be below its base layer, and each of these was: a base layer that another program had revised, a stop, and a grant without its loan. Its own caps and stops then had to be carried back by the sender's process, which can die.

## Decisions

| question | options | choice |
| --- | --- | --- |
| How does `send` say why it waits? | A new `Why`; a log line; a field of the grant | The field `in_doubt`. I wrote the new `Why` first, but relays send that type to each other, and `test_wire_format.py` rightly forbids a new value. |
| What of `send(successors=...)`? | Remove it, or ignore it | It is ignored, so that programs keep running. |
| What does the origin do? | Wait too; or start an ordinary stream | An ordinary stream, capped at its base layer under the origin's own number. The relay lends nothing past a cap. The old stream is stopped, and is read when the replica is back. So there is no way back to it, which is where most of the bugs were. |
| A ladder of one layer with no borrowing, or a cap? | | A cap. `match` cannot be revised, so the first would need a further stream when the doubt ends. |
| From when do the 30 s count? | From the stall, as before; or from the first sight of the doubt | From the doubt. An origin that is cut off for 25 s can miss a stop that is 5 s old. A refused connection does not show that the relay is down, since a proxy gives the same. |
| Who is held after the origin's restart? | Those whom the relay names; those on the origin's disk; everybody | Everybody who arrives within eleven minutes, until a whole listing. The relay does not name ended streams, and naming them could add 3 MB to each status. The origin's disk may be old or new. |
| Is a synced record of stops enough? | | No. The origin may never have heard of the stop. It syncs what it hears, and also waits 30 s when it cannot read. |

## One owner for a household's cap

The origin used to read a cap only when a stream ended, and relied on the grant meanwhile. Every way of serving without a grant therefore went round the cap.
It now reads the stream whenever its receipt changes, and `Bookings.limit_kbps` is the one answer. The pacer, early starts, seats and the redirect to a village all ask it. That costs one `GET` for each start, cap and revision, sixteen at a time.

A heavier title needs a new stream, because the origin's own numbers cannot raise an operator's cap.

| option | trouble |
| --- | --- |
| Start the new stream beside the old one, as before | It needs room for both base layers. |
| Stop the old one first | If the title does not fit, the household has lost its place. |
| Raise the cap as an operator would | The origin could then not tell its own cap from an operator's, and a crash would leave it raised. |
| Start a stream with only the added rate, stop the old one, and revise the new one | Chosen. It is judged as a revision is. A newcomer can take the freed air between the stop and the revision, and the title then gets 503. |

I first went back to a lighter title in the same way. A tester paused the origin in that gap, and the household lost a place that it had had all along. For a lighter title the stream is now replaced only if there is room beside it. Otherwise it is revised, and the pacer keeps to the cap until there is.

## What it costs

| after a power cut that leaves one of up to five replicas dead | before | now |
| --- | --- | --- |
| `send(retry=True)` has a rate again | 30 s after the cut | when the replica is back, or after `--trust-disk` |
| the origin's viewers play again | 32 s after the cut | about 32 s after the relay is back |
| the same, if the origin has restarted too | at once | 30 s after its first listing |
| who is then held to the base layer, with three or more replicas | those who were watching | all who arrive within eleven minutes |

`experiments/viewers_after_a_power_cut.py 100 5 1 5` ran once, on two cores of a busy machine. The last of 100 viewers played again 37.5 s after the relays' processes were started, which is 42.5 s after the cut, against 32.1 s before. All had their top rendition 3.9 s after the replica's start.
