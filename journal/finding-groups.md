# Finding groups

**The problem.** A guard must know every busy link that conflicts with its own, which of those conflict with each other, and
their capacities and streams, soon enough for a cut to cross eight hops within 2 s. A rival's guard can be three hops away.
Datagrams are lost and reordered, one link may carry 700 streams, and an idle relay should cost nothing.

**What is announced.** We weighed three forms.

| form | for | against |
| --- | --- | --- |
| a share of airtime for each link | a fade is a purely local matter | no pooling across a group's links; base layers would still need the neighbours' air in a hurry |
| a demand curve for each link | size does not depend on the streams | cannot tell that one stream is on three of the group's links; preemption needs ranks anyway |
| **a row for each stream on each link** | exact, and one order serves ranks and worths | bytes grow with streams |

Only the last was built. A row is about 25 bytes, and is sent only when it changes.

**How it travels.** Refreshing everything on a timer costs the same whether or not anything changed, and says nothing
about whether a reader has it all, which holds need to know. So there is one mechanism, the feed, and boards, flows and
ledgers all use it. We first meant to apply a feed strictly in order. At 5% loss that parks one urgent cut in twenty behind a lost
bid for a round trip, so entries are applied as they come, and completeness is tracked beside them.

Facts have no versions. A version would have to survive its author's restart with an empty disk. Where two copies differ the
cautious one counts: the larger budget, the smaller capacity, the union of hearing. That left one trap, found as a crash: a
guard's own withdrawn row came back to it from its receiver's board. What others say of us is now ignored.

**Cliques.** Bron and Kerbosch on bit masks, started from the guard's own links, and only when the conflict graph has changed.
networkx would add 20 MB to a relay; the tests use it as the second opinion.

**Cost.** The first guard rebuilt its table of streams for every plan, which was 21% of all time in a profile of a busy
valley, and summed it again for every urgent capacity, 8% more. The table is now kept up to date row by row.

Where the bytes go, over a whole busy valley: about 70% is headers, since most datagrams carry one small fact, and about 40%
is the four copies of urgent news, mostly falling capacities. Sending small falls twice instead would save an estimated fifth.
We kept four: at 5% loss one pair in 400 is lost, and on a long path there is no time to send it again.
[What control traffic costs](what-control-traffic-costs.md) has later measurements.
