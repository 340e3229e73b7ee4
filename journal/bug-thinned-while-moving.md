# A moving stream is thinned to nothing, and never told

**This is not mended.** One case of `test_a_moving_stream_is_not_thinned_to_nothing_untold_although_its_old_path_loses_datagrams` is an expected failure.

**How it shows.** It was [only suspected](base-layers-at-the-edge.md#thinned-to-nothing-and-never-told), and a directed test has confirmed it. A stream is leaving a path of eight hops whose last link fades below its base layer. That path loses all datagrams for 0.8 s on the way down,
and again on the way home. The last guard drops the stream's packets for up to 1.6 s, until the move, and its sender is `active` throughout. Had it stayed, it would have lost its packets for as long, and then been told `preempted`.

**The cause.** The home stays on the old path for one round trip and one loss, so that news of any preemption can reach it. It then leaves without knowing that the path has heard of the move.

**What would mend it.** The home must wait for an acknowledgement. It could get one with no new field by setting `Wish.explain` during a move, because a cause comes back only once every hop has seen that wish. But that sends a description of a group over every hop, for every stream that moves.
When a gateway's thousand streams change route at once, that is seconds of its allowance for control traffic, and such moves already take nearly their 10 s. A flag in `Offer` is cheaper, but a relay of 1.0.0 would drop it, so the wait needs a bound too. Neither was built.
