# Dead witnesses and empty disks

**The problem.** Checked from outside, [the first ledger](witnesses.md) gave wrong answers and got stuck.

- With an old disk at the home, two witnesses with empty disks made a read quorum, and acknowledged changes were lost although the third had them.
- A home with an empty disk that saw only a neighbour it had never met concluded that it had never saved anything.
- With two of its three witnesses dead, a running home answered 503 for ever, however many other neighbours it had.
- After a power cut, one dead rooftop left its neighbours stuck: those with two witnesses, and those that had never saved anything.

[The ledger's page](../docs/ledger.md) has the design that came of it. This is why.

## Going on without a quorum

If a home goes on without x and y, they do not know. When they come back, they and an old disk of the home's are bit for bit what a plain
power cut leaves. So quorums alone cannot have both "a running home replaces a dead majority" and "a restarted home needs only a quorum".

| option | why, or why not |
| --- | --- |
| More witnesses, or witnesses two hops away | Moves the limit and does not remove it. Two hops add a round trip to every start, and do nothing for a home between two halves of a mesh. On paper only. |
| A restart needs every witness | One dead rooftop then strands all its neighbours. On paper only. |
| Senders vouch, in place of a quorum | Loses a start whose sender is briefly absent, with only one old disk. Kept as a last resort, on top of a quorum. |
| **Wait until the change is older than any disk that may come back** | Chosen. It is one more row in the table of joint consensus, and needs no new message. It assumes that a disk loses 12 s at most. |

An empty disk has forgotten the change however long the home waited. But it knows that it is empty, and so asks everyone.

## Two witnesses: one or both?

A home with two witnesses can write to either and restart from both, as it did, or write to both and restart from either. We built both; it is one line.
`experiments/power_cuts.py` cuts the power to 60 rooftops, of which one stays dark, and then asks every live relay for a stream. The sparse
valleys, with more rooftops of two links, came from another generator. The last two columns are from two valleys of 150 relays and 70 streams.

| | cuts of 100 that leave a home stuck | the same, in sparse valleys | served, while relays crash | a start's 99th percentile |
| --- | --- | --- | --- | --- |
| the first ledger | 95 | not run | | |
| write to one of two | 1 | 9 | 0.781, 0.792 | 3.09 s, 2.99 s |
| **write to both** | 0 | 0 | 0.789, 0.788 | 3.33 s, 3.06 s |

The slowest home was ready 22 s after the cut. The price of "both" is that a home with two neighbours saves nothing for 13 s when one dies, or its
disk fills. Before, it did not notice. Several tests had relied on that. Its streams run on meanwhile, and 13 s is better than the 300 s of the other choice.

Most of the 95 were relays that had never had a stream, and so needed every neighbour to say so. Now every relay founds a ledger when it first
starts. That removed a phase from the code, and gave the "never met" rule something to go on. It costs syncs: in a two-minute blackout of 600 relays,
founding included, 12.8 a minute for the mean relay, against 2.9. That run serves 0.9805 of the wanted time and strands no stream, against 0.9779 and one before,
though the rest of the protocol changed too. Of the 5.8 s that a stream there waits once the relays of its path are back, 0.7 s is the ledger's.

## What a sender's version proves

A grant's version was `(incarnation, counter)`, and the counter moves with every change of rate. So it could not be compared with a disk. We first
meant to add a second version to grants and refreshes. Making the counter jump at each commit needs no new field in the API, and stock senders already
repeat it. The catch is a million grants between two writes, so the home makes an empty write halfway.

## What the model found

Nothing in the design, which had been argued on paper first: `make verify` passed at its first run. To see that it can fail, we planted ten bugs that only it is
asked to find. Two survived at first, since they need two or three restarts and the quick bounds had one. With three, it finds in 11 moves the
trace that the first ledger's fence was added for. Its first version explored a home's last life too, in vain; stopping at the last recovery made it about five times smaller.

Reading found two more. A long pause during a relay's first second forgot `--trust-disk`, and would have left it waiting for 300 s. And with a short
`abandon_after_s`, a sender that was waiting for its answer looked absent, and its stream would have been ended.

## What is left

A relay that loses its disk before it has ever had a working link waits 300 s, though nothing is wrong. It sees exactly what the home in the second finding saw.
A radio that could promise to know all its links would tell them apart, but a real one cannot. Chaos no longer draws that case.
