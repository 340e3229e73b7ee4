# A slow subscription stalled a new stream

**Found by** the survey of `60a44b9`.

**How it showed.** With 30% of a core for the home, four runs of ten had 1 to 52 streams that began, stalled, and began again.

**Cause.** The grant in a start's answer is good for 1.05 s, and a subscription takes about four turns of the home's loop.

**Fix.** A starved home says `slow` in its answer. The library then does not apply that grant, and begins with the subscription's first. It reports a stall if none has come in 2.9 s.

**Not chosen.** Subscribing before the answer, because a home takes a follower for proof that the sender has had its `ok`. Holding back every first grant would delay the streams of a healthy home too.

**Result.** No such stall in seven runs.

**A third reader** found that release 1.0.0 decodes an answer with `slow`, and ignores the field.

**Cost.** At such a home a stream begins later, by the time that its subscription takes. `start` waits for that, [even if it then takes over 10 s](a-start-in-a-power-cut-is-late.md).

**Closed later.** The library now [holds back every first grant](../what-a-home-costs.md#a-stream-begins-with-its-subscription).

**Tests.** In `tests/client/test_sender.py`.
