# A relay that takes its own work for a pause

**The problem.** A relay that wakes over 1.05 s late starts afresh, since its neighbours have given up on it. With 3,500 streams, starting afresh took that long, so it never
stopped. The test has 350 streams on a processor ten times slower, and one pause of 1.5 s.

| change | longest step | outcome |
| --- | --- | --- |
| streams are reopened 32 at a time, and a life that has verified nobody does not start afresh | 1.22 s | afresh every 3 to 5 s, for ever |
| and a step reads at most 4 kB of input | 1.22 s | the same, more slowly: a plan of 0.16 s ran between every two slices |
| and alarms wait up to 0.1 s for a backlog | 1.24 s | the same: one plan woke all 350 sessions in one step |
| **and a step rings at most 64 alarms** | under 1.05 s | all streams are active; the one we traced, 5 s after the pause |

We first guessed that only the step after a pause was too long. But every later stage came as a flood too: the senders' requests, then the offers, then the grants. So the bound
belongs to the step, whatever fills it (`protocol/backlog.py`).

**What it nearly broke.** A board's head left out news that had not been sent, because such news always left in the same step. A step can now end before that, so
the head includes news that is due.

**Not chosen:** having the daemon report how long a step took, and excusing that. The neighbours would still have given up, and the relay would not know.

**At full size** that was not enough. With 3,500 streams on a processor three times slower than a server's, the news that a neighbour had come back took one step of 1.4 s, and the plan that
granted every stream took another of 2.0 s. Work that concerns every stream now goes in slices too (`protocol/worklist.py`). In the simulator all 3,500 are then active again 16 s after the pause.

**Datagrams ahead of requests** looked better still, since the handshake waits 4 s behind the senders' requests. We built it. The neighbour's whole board then came while the requests were
still being read, and the streams were back 2 s later, not sooner. We kept one queue, until [a cut was late behind it](slow-down-do-not-collapse.md#beside-a-throttled-relay).

**What is left.** The arithmetic of one plan is still one step, 0.5 s in that run. A processor on which it takes over 1.05 s would still loop.
