# A moving stream is thinned to nothing, and never told

**Found by** the authors, as a suspicion, which the survey of `60a44b9` listed.

**How it shows.** It was [only suspected](../base-layers-at-the-edge.md#thinned-to-nothing-and-never-told), and a directed test has confirmed it. A stream is leaving a path of eight hops whose last link fades below its base layer. That path loses all datagrams for 0.8 s on the way down,
and again on the way home. The last guard drops the stream's packets for up to 1.6 s, until the move, and its sender is `active` throughout. Had it stayed, it would have lost its packets for as long, and then been told `preempted`.

**The cause.** The home stays on the old path for one round trip and one loss, so that news of any preemption can reach it. It then leaves without knowing that the path has heard of the move.

**The fix.** The home now waits for an acknowledgement too. `Offer.warned` says that every guard from there on knows of the move. An offer that says so would also report any preemption from before.
That alone left one case: the losses made the old path count as broken before either piece of news had come, and the home moved at once. It now reports that break, as `stalled`, and runs on the new path in its next step.
So the sender is told, as it would have been had it stayed. The packets are lost all the same, since the link cannot carry them.

**The test** is `test_a_moving_stream_is_not_thinned_to_nothing_untold_although_its_old_path_loses_datagrams`.

**What it cost.** A byte in each offer, and one more offer on each hop of a move. A relay of 1.0.0 drops the flag, so a move off a path through one waits 2.1 s longer, and then goes ahead without it.
A stream whose old path breaks during a move is `stalled` for an instant, where it used to stay `active`.

A third reader moved 40 streams at once off paths of three to eight hops, in 24 runs with lossy hops, flapping routes and old paths that broke. In half of them no guard confirmed the move, as in 1.0.0. No promise was broken.
