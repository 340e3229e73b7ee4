# Witnesses

**The problem.** An `ok` must survive its home coming back with an empty or an old disk, versions must never go back, and
there is no quorum across the valley to lean on.

**Who.** The starting design has three witnesses for every home, two hops away for a leaf. We take up to three *linked*
neighbours. Going two hops needs relays that forward for others, and adds 0.33 s to every start from a leaf. It buys a third
disk for a leaf, but no availability: a leaf whose only neighbour is down is cut off anyway. What we lose is that a home with
two neighbours needs both after a restart. This was decided on paper; the two-hop form was not built.

**Two writes, not one.** The design reads a quorum and writes back under a higher incarnation. On paper that can lose an
acknowledged change: two restarts in a row each reach only one witness, leaving incarnation k+2 there; a third, with an empty
disk, reads the other two and acknowledges changes under k+1; a fourth finds k+2 and prefers it. So an incarnation is first
fenced off on a quorum, and only then used. It costs one more round trip, 0.33 s, at a restart.

**Knowing that nothing was saved.** The design has every neighbour keep the home's list of witnesses. With witnesses one hop
away, the copy itself names them, so an idle relay writes nothing anywhere. A home that finds no copy needs every linked
neighbour to say so. That would leave a new relay with one dead link waiting for ever, so founding is explicit, as in etcd:
`--trust-disk`, once.

**Former witnesses** are kept up to date. Otherwise one that was left with an old copy, beside another that has since lost its
disk, would make a read quorum of the old list.

**A pause is not a restart.** At first a long pause went through the whole recall, and a home stayed stalled for as long as one
of its two witnesses was down. Memory cannot be old, so sessions now outlive a pause.

**Saving after holding.** A start is saved only once its base layer is held, which puts 0.33 s on every start. Saving
meanwhile would bring the slowest 1% from about 3.3 s to about 3.0 s, but a home that crashed in between could not tell an
admitted stream from one that it was about to refuse.

**What saved prices gain.** The reference `faults` on 150 relays, which ends with a power cut of the whole valley, with the
loaded prices used or thrown away. Three seeds, over the whole run:

| | picture (LP bound) | switches |
| --- | --- | --- |
| cold | 0.822, 0.787, 0.825 | 7.4, 8.3, 6.8 |
| **from saved prices** | 0.820, 0.795, 0.831 | 7.5, 7.8, 6.5 |

That is 0.4 point on average, and on one seed nothing. The fill keeps a group full at any price, and within one group even
the order is nearly right without one. A price matters only between streams whose paths differ.

**Later.** [Dead witnesses and empty disks](dead-witnesses.md) changed the quorum of two, replaced former witnesses' copies with signposts, and made every relay found a ledger.
