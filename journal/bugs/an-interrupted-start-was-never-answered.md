# An interrupted start gets 503 for ever, and a confirmed one can lose its rank

**Found by** chaos (seeds 72000282, 72002702, 72002970, 72003821, 72004129, 61600032 and 83002450), and by testers of [the earlier fixes](an-ok-with-no-room-after-a-crash.md). The last section has the fix.

**How it shows.** A home crashes while it saves a start, and the air is full when it comes back. Unless the very same request returns within a second, every repeat gets 503.
After a power cut just after an `ok`, no disk has the stream's rank, so it stays stalled behind lower ranks.

**The cause.** A recovered row can be a confirmed stream or an unanswered start. The home dares neither refuse it nor rank it. More commits only move that doubt, since the last write before an `ok` is always on a disk before the sender hears.

**What was tried.** In [the patch](../experiments/every-written-start-is-admitted.patch), every written start counts as admitted, with its rank. A start is written only after a test write has been committed, so one that meets a full disk or dead replicas leaves no row.
That removes the withdrawal of saved starts, hidden streams and unranked ones. The seven seeds and the test of the lost rank then pass. It costs one more sync for each start, refused ones too. No evening was measured.

| variant | result |
| --- | --- |
| The test write follows the reservation. | Two floods of 300 starts took 10.1 and 10.2 s. |
| The same, but only at an idle home. | Each `ok` there came 0.33 s later, and six timed tests of stalls and cuts failed. One of those also fails without the patch if its start is 0.3 s later. In another, a steward's plan of 5 s stalled 40 streams, which was not traced. |
| No second look at the airtime after the commit. | A start from eight hops away was squeezed in beside a dead rival's fade. |
| The test write runs beside the reservation. This is the patch. | It adds no round trip, but has the faults below. |

**Why it was not taken.**

- A numbered sender whose `ok` was lost in the crash is refused today. With the patch it gets `ok`, and can preempt a lower rank. A reviewer showed that its second number tells the two histories apart. The patch moves the crash in those tests, which loosens them.
- A start whose own commit hangs keeps its airtime. A tester made the disk fail between the test write and the row. That start got only 503, yet it had another refused in 2 runs of 2, and preempted a confirmed stream in 4 of 4.
- The note that a stream has been told waits for a second. A tester's stream that was confirmed in that second did not resume on a full disk, in 2 runs of 2.
- The extra datagrams make two tests fail. One of 200 runs at 40% loss stalls. And the start on a flapping ring takes 10.2 s, with 6 seeds of 11 against 2 without the patch: a relay that has doubted a steward joins it again only after its answer, 0.95 s later.

**What the seven seeds share.** Each sender has neither a number nor an asker. Its row is `UNTOLD` and on the home's own disk, and the stewards have refused its path. Only the proof that it had no `ok` is missing.
Its `waited_s` is no such proof: [that rule lost confirmed starts](an-ok-with-no-room-after-a-crash.md). So a longer time for repeats would mend none of them.

**The simulator hides some cases.** Its unnumbered senders are refused through `was_missed`, which no request over HTTP reaches. With that rule off, seed 1041, the scenario `start-after-a-power-cut-among-short-streams-is-answered-in-time` and the test of a start that never reached its home's disk get no answer.
The other 219 passing tests of `test_recovery.py` and `test_scenarios.py` still pass. The rule is still there: taking it out mends nothing, and using it over HTTP lost confirmed starts.

**What to try next.** Rank every written row, but keep the withdrawal for a second number. Refuse a start at once when the home's own write of it fails, and send the note promptly.

**Chaos seed 72003409 is another bug.** Its home's panel works, and it awaits no neighbour. The start stays `APPLYING` for 110 s beside a dead relay whose other neighbour cannot be reached. It [waits for that relay's seats](a-start-waits-for-a-dead-relays-seats.md).

**The fix.** A repeat that proves nothing cannot be refused, since it may follow an `ok`. So the only final answer is `ok`, and the home now gives it, together with the stream's rank. The start had its airtime when it was saved, so it was not squeezed in.
Until then the stream ranks last, which `docs/promises.md` now says, and with no room it is `preempted` instead of `stalled`. The sender's own prompt repeat is still refused. `was_missed` is gone.

| variant | result |
| --- | --- |
| Every saved start has its rank once it is shown. | 48 tests failed. In 10 of them, a start whose sender had gone for good preempted a confirmed stream. |
| The repeat gets `ok`, and the stream still ranks last. | Not built. A confirmed stream would then stay behind lower ranks although its sender had asked again. |
| The repeat gets `ok` and the rank. This was chosen. | The tests of a sender that has gone pass, and need only the new state's name. Those that demanded a 503 now demand the `ok`, with nobody preempted before it. |

Chaos seeds 61600032, 72002702, 72003821, 72004129, 83002450, 47200763 and 47200952 each had a start that waited for 86 to 711 s. None of them is wrong now.

**The cost.** A repeated start whose first `ok` was never sent can preempt a stream of a lower rank that took its airtime during the outage.

**The tests.** Those on interrupted starts and on a lost rank in `tests/protocol/test_recovery.py`.
