# Successors

Successors have been [removed](no-successors.md). This is how they were chosen.

After a power cut that left one replica off, a home's streams stalled until somebody repaired it. [The ledger is right to wait](../docs/ledger.md#proved-limits): the home's disk may be an old image, and only the absent replica may know of a cap or a stop.
But a viewer need not wait. A stream with a new name needs no absent replica, and no cap is below a base layer.

## Decisions

| question | choice | why |
| --- | --- | --- |
| Who starts it? | `send`, for the origin too | The logic exists once, and the ledger is unchanged. |
| On what evidence? | The home has not answered for the stream for 30 s, and lists it as `in_doubt` | Silence alone would also start one after a stop that the home's disk has, but cannot yet report. One request a second serves all of a client's streams. |
| Why 30 s? | The origin turns a stopped household away for that long | A stop that the sender missed as the power failed has then had its time. Replicas that only boot slowly are back too. |
| When does it rise? | When the home answers for the original | Until then no sender can rule out a cap. The original takes over, since it has the name, the rank and the cap. |
| Which stops first? | The successor, as soon as the original is answered for | Both have seats meanwhile, which could preempt a third stream. The viewer waits for one reservation instead. |
| What of an operator's cap or stop of the successor? | The successor is read after its own stop. A stop ends the sending, and a cap is copied unless the original has a lower one | The copy takes its number before it reads the original's cap, so a cap that races with it wins. |

I first meant to copy a cap under the number that it had on the successor. The two streams can be in different panels, whose numbers say nothing of their order.

## A household's other streams

A model-run test from outside found three more ways past a confirmed cap.

| way | now |
| --- | --- |
| After `--trust-disk` the original takes no cap, so the copy of the successor's was refused. | `send` keeps its grants to that cap, and the origin replaces the stream. |
| The origin lost power too, or an operator stopped the successor. The household's next stream had no cap, because the old one could not be read. | A stream's name has a hash of its household. While one is in doubt, the origin caps that household's other streams at their base layers. |
| A household that was stopped just before the cut was served as soon as the origin was back. | The origin saves the time of each stop that it hears of. That write is not synced, so a machine that loses power and is back within 30 s can still miss one. |

When the original is back, its relay grants it all its layers for up to a few seconds before the successor's cap has reached it. `send` yields none of those grants.

A home that has lost its disk does not know the names of the streams in doubt. If the origin has restarted too, and so has no receipts to show, their caps apply only once a replica has been heard.

## Measured

`experiments/viewers_after_a_power_cut.py 100 5 1 5` runs a real origin, 100 viewers and six relays, and kills all the relays for 5 s. One of the gateway's five replicas stays dead.

| | before | after | target |
| --- | --- | --- | --- |
| the last viewer plays again, from the cut | never | 32.1 s | 35 s |
| the last is back on its own stream, from the replica's start | | 3.2 s | |

## What it cannot do

- If the home's disk has lost a stop that the sender has not heard of, and only the dead replica has it, a successor runs at the base layer until that replica is back. No sender can tell this from a plain power cut. The stop itself stands.
- A stream whose stop the home's disk does have gets no successor, and its sender hears of the stop only when the replica is back.
- A successor is a start. It waits like any other if the dead relay may have had seats on its channel that nobody else knows of. With a restored disk and the dead neighbour on the same emulated channel, that took 31 s more.
