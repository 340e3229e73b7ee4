# Minimums take only from households that want more

## The problem

Beside two minimums of 16 Mbps on a link of 20, a TCP household that wanted 3 Mbps got 0.6. A minimum is a longer turn in HTB's round, so it shortens everybody else's share. A squeezed household that wants 3 Mbps looks exactly like one that wants all, until it is offered more.

## The options

| option | why it was or was not chosen |
| --- | --- |
| Everybody's equal share comes first, and minimums get what modest households leave | It is the simplest. But among five downloads, a minimum of 10 Mbps on a link of 20 would give 4. |
| Minimums take only from households that count as downloads | No upload ever counts as one, nor does any household that sends a request now and then. |
| HTB's own `rate` for modest households | It ignores the ancestors' ceilings, so it overfills a link that has just faded. |
| A higher priority for modest households | A player's burst would take the whole link from those with minimums. |
| **Trials** | Each household has a turn that is long enough for 1.2 equal shares. One that takes 97% of an equal share for 8 s, or for 30 s if it may be a player, yields for 15 to 24 s, and is then tried for 2 s. A rest ends the yielding at once. |

Only the last was built. In `tests/gate/test_minimums.py` a household that wants up to 93% of its share has it in every second, in both directions, and with weights from 0.5 to 4. The price is that a minimum holds only after its rivals' first trials.

## What failed

- The modest turn was first computed from the last step's weights. A minimum's weight can jump in one step, and the modest household then dipped by 9%.
- A household with a minimum under an equal share kept its longer turn while the others had none, and they fell to a fifth of their share for a second. Such a minimum now adds no weight.
- A household with a weight of 20 used under a quarter of "its" share, so it got the fourfold turn that is meant for pages. That turn no longer multiplies a minimum's.
- Taking modest households' use off the room for minimums also shrank bookings, from over 10.5 Mbps to 9.8. Bookings are now fitted first, and by themselves.
