# An interrupted start got an `ok` with no room

**Found by** a review of the proved limits.

**How it showed.** A home saved a start, and crashed before it answered. Another stream took the airtime. The repeat got `ok` with a `stalled` grant, where the brief refuses a start that has no room.

**The cause.** Only the run that had saved a start could refuse it. A later run cannot tell from its disks whether the `ok` arrived.

**The first fix.** The sender can tell it. A repeat whose `waited_s` reaches back to the saved start has never had an answer. If the stream has not been shown to anybody, and has no room, the home withdraws it, commits that, and then refuses.
Behind a proxy, such a request could be a late copy of a start that did get its `ok`. So the home first gives it a new number, which only a sender that still waits comes back with.

Any other repeat gets 503 while there is no room, since it may be that of an acknowledged start. On a broken route, one with no `waited_s` is still told `ok` and `stalled`.

**What was tried first.** A 503 for every repeat, with no change in the ledger. Nothing is wrong then, but such a start is never answered while the air stays full.

Next, the refusal alone. A saved scenario then showed a stream to an onlooker, [and refused it afterwards](listed-and-then-refused.md). So a recovered stream of which nobody was told is now shown to nobody while it can be refused.
A 503 for a repeat that is still undecided when its answer is due kept its seat for longer, and another start of a saved scenario then waited for 21 s. Such a repeat still gets `ok`.
In chaos seed 46200547, a late copy with no `waited_s` came first and had the stream shown, so its sender was never answered. Such a copy now waits too.

**The cost.** After a crash within a second of a start, the home's listing and `/healthz` wait for 1 s more, or for up to 5.5 s while a repeat is judged. With 7.4 s, the listing of chaos seed 107 came too late. A follower ends that wait.
The ledger's model does not play this request. The tests that required the `ok` now require the refusal, or the 503.

**The tests.** Those on interrupted and acknowledged starts in `tests/protocol/test_recovery.py`.

**That first fix was undone.** A tester of it lost a confirmed start, in 4 runs of 4. The home was killed 0.2 s after the `ok`, and another program repeated that start during the outage, with a truthful `waited_s`.
The air was full at the restart, so the home withdrew the stream, and even its receipt did not bring it back. `waited_s` shows only that one caller has had no answer.

**The second fix** uses no time as evidence.

- A row keeps the number of the request that began it. Only a repeat with that number and that asker gets the second number, and only a repeat with the second can be refused.
- Any other caller's `ok` waits until the home's own disk says that somebody has been told. So the first caller cannot withdraw a start that a second has had confirmed.
- The refusal is a row of its own, which yields to any disk or receipt that shows the stream in use.
- Every other repeat gets 503 until the stream has its airtime, on a broken route too.

The 21 s wait came back with that last rule. The recovered stream had queued as if it had never waited, and took the turn of a start that was already being saved. It now queues like any start, and keeps no seats if its start is being repeated. Keeping none at all left a confirmed stream of chaos seed 70006752 stalled for 15 s.

A repeat with no number, as from `curl`, was at first never refused. In chaos seed 1067 it had no answer for 113 s. So for a while it counted as the same request if it had the same asker, address and `asked_at`, and had waited since then.
A tester lost a confirmed start with that, in 4 runs of 6: a program called `start` again 0.1 s after its `ok`, and a busy home had kept the rank for its next group commit. Ranks no longer wait for a group.
With the rule taken out, a saved scenario and chaos seed 1041 had starts that were never answered. In both, the home's own disk lacked the row, and no `ok` goes out before that has it. So the rule now holds only for such rows.

**What is left.** Any other repeat with no number gets 503 while there is no room, which is an expected failure. A lost or restored disk lacks confirmed rows too, so the rule can still err if every replica has also lost the rank. Leaving out the disks that are known to be lost left both of those starts unanswered.

**Another tester lost a confirmed start that way,** in 7 runs of 9: a busy home was killed just after the `ok`, and came back with an empty disk. Now the rule does not hold for a request that takes a number, and the API gives one to every start.
So only the simulator's unnumbered senders still get that refusal. Over HTTP, such a repeat from `curl` gets 503 until there is room, which the saved scenario and seed 1041 no longer show. The rule should go once the `ok` waits for the replicas to know of it.
