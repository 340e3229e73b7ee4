# The ledger's cases that no evidence decides

Each case below is a known issue. For each, there is a second history in which the home sees the same and must do the opposite. These are arguments on paper, and the expected failures stay.

**Two caps after two uses of `--trust-disk`.** Cap A is confirmed on x alone and cap B on y alone, each after an override and from the same backup. The home has no clock, and then loses its disk.
Swap the two episodes, and every disk that remains has the same bytes, since x and y were never up together. So any rule picks the earlier cap in one history. To wait or to end the stream would take a confirmed start's base layer. The tighter cap at least exceeds neither.

**The caps of two boxes.** No message links the two caps, so only elapsed time orders them. If the spare and its replicas lose power, nothing that remains measures how long they were off. The home's cap can then lie before or after the spare's with the same disks and clocks.
Replicas that saved their uptime would narrow this, to caps that lie within the outage's length of each other. That would mend the present test, and not its kind. It was not built.

**One name at two boxes.** After `--trust-disk`, the second box must serve without the neighbours that it cannot hear, and the first cannot tell that from their deaths. One of the two would have to wait for ever.
The first could, at the price that a running home whose replicas die takes no plain start without an operator. It would still not help where two of four or five replicas stay with each box, since [commits on three of five](bugs/a-power-cut-stalled-a-gateway.md) failed.

**An abandonment by a spare that needed no `--trust-disk`.** The spare runs from a backup, and abandons a stream that is followed at the home. The home then loses its disk, which alone knew that it had run meanwhile.
The replicas and the follower's version are then those of one box that was restored, rightly abandoned a stream whose sender was away, reported that, and lost its disk. There the stream must stay ended. No wait brings more evidence.

**A gateway with no neighbour** has one disk. A sender's receipt cannot stand in for it, because a later stop was only on that disk. The only other answer is to refuse every start there.

**A full disk with one replica.** The new run's epoch would be on the replica's disk alone. With that one disk lost, a home with no clock would use the epoch again, and a sender would take new grants for old ones. So that wait protects the promise about one bad disk.

**A dead neighbour that is no longer a replica.** With one or two replicas, a commit is on two disks. Old images of both hide that the dead neighbour came back and became a replica again. `test_two_old_images_do_not_outvote_a_neighbour_that_became_a_replica_after_them` is that history.
