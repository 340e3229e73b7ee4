# The ledger's last wrong answers

[A review](which-wrong-answers-no-design-avoids.md) left six lines about saved changes marked Wrong, and three more that touch them. Each fix here has a test that fails without it. Numbers such as W24 are that review's.

Together they cost a simulated evening nothing. In one run each, `picture` was 0.9728 before and 0.9730 after, and half of the starts took 3.04 s in both. Of 500 fresh chaos runs from seed 97300000, none was wrong and one was late.

## A saved start is admitted (W24)

A stream's rank went to the disks along with its `ok`, so a power cut could lose it. The home also took back a saved start whose sender proved that it had had no answer. Another start could have been refused for its sake by then, which was a second wrong answer.

Some write is the last before an `ok`. A crash after that write leaves the same disks whether or not the `ok` arrived, and the home must give the rank in the one history. So it gives it in both.

| option | result |
| --- | --- |
| The `ok` waits for a second commit that has the rank. | Not built. It adds a round trip and two syncs to every start, and only moves the moment after which an unanswered start has its rank. |
| Rank every saved start, but still take one back for a sender that proves that it waits. | Not built. It keeps the refusal for the sake of a start that is then refused too. |
| **A start that has been written is admitted after a crash.** | It adds no message and no sync. The unranked phase, hidden streams, the withdrawal and two rules at the stewards are deleted. |

**The cost.** A start whose `ok` was lost in a crash now has its rank, even if its sender has gone. It can preempt a lower rank that took its airtime during the outage, until it is stopped or abandoned. If the air has faded meanwhile, its repeat gets `ok` and then `preempted`, where it was refused. It had its airtime when it was written, so it was not squeezed in.

## A cap and a revision that conflict

The two fields merged separately, so an unanswered change on an absent disk could put the cap below the base layer.

| option | why not |
| --- | --- |
| Merge the two as one, by the time of writing. | After several bad disks, a later revision would erase a confirmed cap that does not conflict with it. |
| Hold the stream at its base layer. | An unanswered revision would then pass a confirmed cap. |
| Repair the row when it is learned. | The home has not read a quorum by then, so the repair can erase a later confirmed cap. |

A row now notes when either field was last written. If a merge raises one of them, the row also keeps the pair as it was written, and that pair applies if the merged one conflicts. The merge stays associative.
A repeat that finds an earlier run's change writes it again before its `ok`, so the confirmed one is always the later.

The model's new stories, `Conflicting`, had the conflict in 20 of 600 before, and in none of 3,000 after.
**They also found a confirmed revision that was undone,** in 10 of 3,000. A refusal was saved under the time of its writing, and an acceptance under the request's earlier number. So an uncommitted refusal could return and beat the accepted repeat. Both now use the time of writing.

## Two streams of one name (W4)

After `--trust-disk` both boxes may confirm a plain start, since a wait for ever would defeat the override. The loss came later: when the histories met, the earlier stream ended as `lost`.
It is now renamed, with its rank, cap and versions. The new name comes from the row's id, so every run chooses the same, and the rename merges like any other field.
A request with a receipt is sent on to the new name, and a subscription moves with it. While the home checks a subscription again, that gets no grants, since they might be the other stream's.

Two rows with the same terms may be attempts at one start, so they are parted only when a sender shows the earlier one's receipt. If the later one has been stopped, that stop ends both.
A follower that shows no receipt asks for a name, and gets the stream that has it.

## A neighbour that is new to the home

It is now marked like [a returning one](bugs/a-returning-neighbour-saved-a-hidden-stream.md), and saves no new stream until another neighbour has saved its arrival. The cost is that a home whose neighbours are all replaced at once needs `--trust-disk`.
My first version also marked the neighbours of an emptied disk. The model showed that such a home then took no start beside its one live neighbour. No image of that disk has a panel yet, so they need no mark.

## Successors, and a household's cap

The status now says how many disks of any one commit the home has read (`disks_read`).

- With none, even good disks can hide a stop, so `send` starts no successor.
- With one or none, the relay may not know the names of its old streams. An origin that has restarted then holds every household at its base layer that arrives within eleven minutes, which is as long as a cap outlasts a stream. It lets them rise at its first listing after that has ended.

Holding every household whenever any replica is dead would be simpler. But it would cost a large gateway's whole evening after each power cut, although that has read two disks of every commit.

### What is left: an old image that hides a stop

The home `h` has the replicas `x` and `y`. Its sender's connection breaks, and `y` goes off. An image of `h`'s whole disk is taken at that moment.

1. An operator stops the stream, which `h` and `x` save. The power fails. `h` comes back with the image, `y` comes back, and `x` stays dead.
2. The power fails at that moment, with no stop. `h` comes back with its own disk, `y` comes back, and `x` stays dead.

The sender, `h` and `y` have the same disks and inputs in both. A successor must run in the second history, and must not in the first.
Waiting is ruled out, since the project requires that by default no viewer waits for a dead replica. To refuse the successor is the same wait.
The stop cannot wait for `y` or for the sender either, since "every request is answered within the promised 10 s" while one neighbour is off. The stop itself stands: the stopped stream never runs again, and the successor ends when `x` is back.

## A commit beside a catch-up

A replica counted toward a commit only once it had the whole ledger. A later run reads each commit from the disks that made it, so it is enough that every change is on a quorum when it is committed.
A catching-up replica now gets all uncommitted rows in its first share, and later changes between the shares. It counts for commits from then on, and for a change of replicas only when it has everything.
With four of seven disks emptied and 30,000 rows, a cap is confirmed while they are still being filled. The model's `Lagging` stories play catch-ups that never end.

After the home's own restart no row is known to be committed, so it still waits for the whole ledger if it has no quorum without that replica.

### Two costs of a lost disk

A new disk cannot tell which stops were committed, so it dated each again if its first commit came over 10 s after its start. With 2,000 stops that wrote 18,009 rows on all disks. It now only counts their ten minutes from that commit, and writes under 4,500.
A replica that needed over 2 s to send its rows also lost its place to a neighbour that had none, which then got the whole ledger. A replica now keeps its place while its report is arriving.

## The rules for old formats

They were to move to the store's door. Each copy is converted there, but releases before 2.0 left no trace of a forgotten stream, so only several copies together tell a stopped stream from one that a disk has missed.
Deciding that on one disk would either bring stopped streams back or lose confirmed ones. Those rules are now in one subclass, `upgraded.py`, and no other rule of the ledger names an old format.

## The origin's copies of caps stay

They were to be deleted, now that streams are revised in place. But a household still gets a new stream when the origin restarts, after an operator's stop, for a second port, and for a title whose base layer is over its cap.
The manual promises that its cap holds through each of those, so without the copies the origin would undo a confirmed cap. They can go once a cap can name a household and not a stream.

## Two cases that remain

### Seats that no running relay knows of (W13)

The stream is stalled, and its home is off, so it uses no airtime. The start gets its whole base layer from air that is really free, and every answer is true. When the stream returns, the base layers no longer fit, and rank decides.
The same happens by design if the home boots 12 s late, and not 7 s. Only our own promise of a seat for 10 s is broken, and none of the five original ones.

No design keeps that promise here. [The two histories](a-rooftops-rules-in-the-lab.md#seats-that-no-running-relay-knows-of-w13) are a power cut before the stream's start, and old images after it. To keep the seat in the second, every start after every power cut would have to wait 11.8 s, or be refused although it fits.
The wait breaks the requirement that after a power cut "every request is answered within the promised 10 s of a whole route".

### A second box that cannot be told from the first (W27)

[A number for each box](long-identifiers-and-second-boxes.md#the-usual-box-keeps-its-name) ends the stall, except in two cases.

- A clone with the same disk image and MAC addresses takes the first box's own frames on any link that both reach. The route is then not whole, so `stalled` is true.
- A box is switched on again within ten minutes of being replaced. Its neighbour sees the same as after a power cut in which a stray box of that name has booted first. There it must change boxes, or the streams that only the usual box can carry stay stalled. Here it should not. Each box has streams to lose, and the neighbour can give the name to only one.

## A lost disk's refill is bound by the processor

In `tests/protocol/test_a_long_evening.py`, the last stream resumed 10.0 to 10.5 s after a lost disk at some commits, and in time at their neighbours. A count of calls showed the gateway busy for the whole 10 s. A tenth of that went to two generators that found a row's latest epoch. Taking the maximum of its stamps gives the same answer, and the last stream resumes after 9.0 to 9.5 s. Most of the rest is reading the same rows from several replicas, and new starts are served before old streams resume.
