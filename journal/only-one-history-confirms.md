# Only one history of a home confirms a change

**The problem.** Four listed wrong answers had one cause: two histories of a home could both say `ok`. That takes a second box under its name, or `--trust-disk`. Clocks then had to order their caps, and a wrong clock undid a confirmed cap (W2 and W3). Both could give out one name (W4), and one could abandon a stream that was followed at the other (W3).
Each earlier fix added evidence about time, and each left a history that the evidence missed.

**The decision.** The home no longer orders two histories. It refuses the changes that would need an order.

| rule | what it ends | what it costs |
| --- | --- | --- |
| A stream that `--trust-disk` took over takes no new cap. | Caps of two overrides, or of an override and the real home. | The operator stops such a stream and starts another. |
| A restarted home takes over only once the replicas that lack its proposal are fewer than a quorum. | Caps of two boxes that needed no override. | A takeover waits for three of four replicas or four of five, which it had to read anyway. |
| A home that has lost a quorum gives out no plain name. | One name at a home and at a spare that has its quorum. | Starts need `new_name` until the replicas are back, replaced or overridden. |
| A run that has left a neighbour out only hides an earlier run's unfollowed stream. | A spare's abandonment that outlasts the home's disk. | Such a stream is not listed as stopped, and resumes if its sender returns within seven days. |

The exchange of clocks and the rules that ordered caps are gone.

**The model.** `verify/ledger/forks.py` moves cables between two boxes, with any clocks, lost and old disks at the boxes, and any number of overrides. In 4,000 stories no earlier cap won. Without the first rule it won in 93, and without the second in 63.

## What was tried

| option | result |
| --- | --- |
| After `--trust-disk`, plain starts wait while the absent replicas could serve another box. | It ends the last case below, but the wait lasts for ever if they are really gone. Ending that wait is the override's purpose. |
| An overridden stream's cap gets 503. | Senders retry for ever, and nothing says why. It now gets `refused` with the cause `overridden`. Only a cap that was numbered before the override still gets 503, because an absent replica may have it. |
| The first rule alone, without the second. | A spare that had heard all four replicas and kept two took over, while the home went on with the other two. Two quorums of two need not meet, and the clocks had hidden that. |
| A replica with a full disk does not count as shut. | Four tests failed, since a home with two replicas could no longer restart beside one full disk. Such a replica saves nothing for the other box either, so it counts. If it restarts and is mended before it has saved the proposal, it is a bad disk. |
| An override that leaves out less than a quorum keeps its caps. | Not built. It would be wrong with an old image at a neighbour, and the simple rule has no such case. |
| Caps work again once the left-out replicas are back. | Not built. A panel would have to keep the lineups that the override replaced. |
| No abandonment at all while a neighbour is unheard. | Not built. After a power cut, a gateway's streams with no sender would keep all its airtime. |

## What is left

If the operator gives `--trust-disk` to a second box while the first still runs with a quorum, each can confirm a stream of one name. When they meet, one of the two ends as `lost`.

No design that has an override avoids this. Give two boxes one backup and different neighbours, and override both. Each sees exactly what a single box sees whose other neighbours are dead, and in that history it must admit a plain start. No message passes between them.
With one override it could be avoided only if every running home refused plain starts while any one neighbour is off. The operator would then have to override the first box too. So the manual tells the operator to make sure that no other box runs.

## Two traces

**`make verify` failed `Outwaiting` story 935.** The model chose a panel's replicas, and could take them from a retired panel. That lineup named a neighbour whose name and disk had both gone, so the home rightly waited for it. The real home chooses only from a panel's own lineup and its live neighbours.
The model now looks only at panels in use. With that one line, the story also passes on the old code. No claim was changed.

**Chaos seed 47200759 stalled a stream for 589 s.** Its home had lost its disk, and no neighbour remembered it, so for ten minutes it waited for neighbours that it might have forgotten. A power cut in that time made a stream of the new disk wait too. Such neighbours have had no part in the new disk's panels, so those no longer wait for them.
