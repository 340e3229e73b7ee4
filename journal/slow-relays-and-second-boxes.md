# Slow relays, second boxes, and the end of a long wait

## A dip at the end of a wait of ten minutes

Chaos seed 96101744 showed utility falling a second before a start's `ok`, 585 s into a steady state. We first guessed that those starts lacked `new_name`, and waited for the roster. They had it.
Their numbers came from a panel of before the power cut, and one replica of that panel stayed dead. Its disk may have an earlier attempt, and a confirmed stop of it. So the home waits until such a stop would have been forgotten, and then judges the start as any other: it cuts the others, moves the fences, and says `ok`.

| design | why not |
| --- | --- |
| Admit the start within 25 s. | That can undo a confirmed stop. |
| Refuse it within 25 s. | That can deny a start which some client has been shown. |
| Refuse it when the wait ends. | Its sender starts again at once, with the same dip, and a viewer gets an error for a stream that fits. |
| Let the audit begin a new steady state when the home becomes ready. | The review rejected that as a new excuse, on a signal that the product chooses. |

The review, by a model that wrote none of this, found that nothing false is told and that none of the five promises is broken. That covers only a dip which begins when the wait ends, and is followed by the answer within 3 s.
With the waiting start on routes of 1, 3, 5 and 7 hops of 150 ms, the dip began 1.5 s before the `ok` each time. The audit is unchanged, so chaos still calls such a run wrong.

## Each stream's own patience

A home's heartbeat told all senders how much longer than 1.05 s they might wait for the next, and took that from the shortest lease. It now gives the full 0.7 s, and lists the subscriptions that have less.
That list has only streams whose routes take over about 0.9 s one way, or whose next hop is about to be suspected. On real Wi-Fi it is empty.

These are the stalls of a short stream at 14 moments of a pause of its home, with hops of 150 ms, alone and beside a stream of eight hops. Before, one hop and 1.3 s gave five stalls in seven moments beside the long stream.

| hops | 1.1 s | 1.3 s | 1.45 s |
| --- | --- | --- | --- |
| 1 | 0, 0 | 0, 0 | 3, 3 |
| 2 | 0, 0 | 1, 1 | 4, 3 |
| 4 | 0, 0 | 6, 3 | 12, 9 |

What is left is the proved limit: the pause, the time since the last heartbeat and the way home make over 1.75 s.
