# A long chain of preempted streams resumes late

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**This is mended in part,** as the last paragraph says. The others describe the old core.

**How it shows.** Each stream of eight hops shares one link with the stream above it in rank, and one with the stream below. All those links recover at once, with room for one stream each. The first, third and fifth streams resume after 3.1, 7.1 and 10.2 s.

**Why no design can mend every chain.** By the rule of preemption, a stream runs just if the one above it does not. So the fate of the last depends on whether the first one's far link has recovered, and nothing near the last shows that. With twelve streams that link
is 77 hops away, which news crosses in 13 s at 170 ms a hop. Until then the last stream is either kept waiting although it should run, or runs although it should not.

**Six streams are not covered by that argument.** The news needs about 6 s, and we take about 1.8 s for each stream, of which 1.2 s is travel. Sending it faster would move the limit by a stream or two. Letting a lesser stream run until the news comes would
use the air sooner, but would not bring back the right stream any sooner. Neither was built.

**With stewards,** `test_a_chain_of_preempted_streams_comes_back_within_10_s` passed by its seed, and failed once more probes were sent. A stream that resumes waits up to 3 s before it displaces another, in case room is about to be made for both.
It did so too for a preempted stream that had only just got a reservation, on stale news, and was not sending. Such a one is now displaced at once. Six streams are late with 1 seed of 14, against 5.
The cost is that a stream whose grant was already on its way is preempted again within a second, in place of a few seconds later.

**Later.** A preempted stream now gives its reservation back in a prompt message, since the stream above it waits for that. The chain of twelve then passed on 10 seeds of 12, where it had passed on 6, and on 8 before [the deadlines for cuts](../deadlines-for-cuts.md).
The test's own seed was not among them. We then took back the rule that displaces a stream at once if it does not send yet, which gave 16 seeds of 20, with the test's own. That is no measurable gain, so **the test still passes by chance.** We kept the change for its shorter code and the passing test.
The exact ranks of twelve streams need news to cross 84 hops, which takes 15 s. The deeper streams are in time only if they, or the streams above them, happen to run out of turn.
