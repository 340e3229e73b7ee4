# A fade behind a paused relay reaches its sender late

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**This is not mended.** Three cases of `test_the_sender_hears_of_a_fade_within_2_s_although_a_relay_pauses_with_the_news` are expected failures.

**How it shows.** On eight hops of 180 ms, a relay pauses for up to 1 s with the cut in hand. The sender slows down up to 2.4 s after the fade. The guard thins the stream as soon as it runs.

**The cause.** The cut has no other way home, and a pause is not declared a break until 1.05 s have passed.

**What was tried.** [Dropping to the base layer at every suspicion](../preemption-is-a-state.md#a-fade-behind-a-pause) makes the 2 s, but one lost heartbeat raises a suspicion, so it breaks the 5% at a loss of 1%.

We then worked out, without building it, whether the home could act on a stronger sign: a probe that has gone unanswered. That is known 0.87 s after the last datagram. The path leaves 2 s, less 0.1 s to measure and 1.26 s to travel, which is 0.64 s. So it comes too late.

**What would mend it.** Within 0.64 s a neighbour must tell a pause from lost heartbeats, and be wrong almost never. That takes five or six heartbeats in that time, which is over three times as many as now, on every link that carries a far stream. It was not built.
