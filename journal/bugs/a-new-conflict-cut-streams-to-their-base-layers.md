# A new conflict cut streams to their base layers

**Found by** tracing why evenings had 10% more switches of layer than at 2.0.0.

**How it showed.** On one simulated evening of 150 relays, switches had risen from 3.9 to 7.9 a minute, and the picture had fallen from 0.977 to 0.951. Nearly all the extra switches came in two bursts.
In the one that we traced, a busy link came into earshot of another. About 30 streams were cut to their base layers within 0.5 s, although half of their rates would have fitted, and then climbed back.

**Cause.** A relay that joins a zone, or joins it again, has claims that the stream's contact does not list. The steward counted those leftovers at the layers that the sender was last known to send, whatever it had just ruled.
So its cuts seemed to free nothing on that link, and it cut again in each plan until the senders' answers came. 2.0.0 has the same fault, and that evening first shows it at `5fc688cd`. We did not find which of that commit's changes exposed it.

**Fix.** If a running stream's leftovers all come from guests that are present, their links count as part of its path, and the leftovers count only its base layer. The airtime that they hold is as before, so no raise comes sooner.
That evening then had 3.5 switches a minute, and a picture of 0.967.

**Test.** `tests/protocol/test_new_conflicts.py`.

## What it was not

These are single runs of `airfare generate evening --relays 150 --duration 60`, with switches a minute and the busiest relay's control traffic in kbps.

| | seed 1 | seed 5 | seed 6 |
| --- | --- | --- | --- |
| `987dcbae` | 3.9, 76 | 1.8, 97 | 2.8, 129 |
| before pools | 6.2, 86 | 1.8, 97 | 2.5, 114 |
| with pools | 7.1, 82 | 1.9, 100 | 2.8, 115 |
| the same, with no reports of borders | 4.7, 87 | 1.6, 99 | 3.0, 113 |
| before this fix | 7.9, 94 | 1.7, 116 | 2.5, 139 |

We had suspected pools. But no search ran and no bulletin was sent in the last two rows, since the air is never still. A change in the number of datagrams alone moves one run's switches by up to a third.
So the 10% on three larger evenings may be partly chance, and we have not shown that this fix removes it.

The busiest relay's traffic is no swing. In the first 25 s of seed 6, that relay is a gateway, and 40% of its bytes at `7ae0cc0f` are the ledger's pages. Stewards' letters are 15%, and their announcements 18%.
The rise in the last row is in those pages too. We did not break down the traffic of 2.0.0.
