# A capped stream passed its cap when its home restarted

Found by `tests/radio/linux/test_valley.py`, at `99679b0f`. A sender that marks every packet as base, and sends 4,000 kbps under a cap of 1,000, got 1,099 to 1,369 kbps over its home's restart. The test allows 1,200, so it failed only sometimes.

**The cause.** A restarted relay numbers its streams' classes afresh. The greedy stream's old class had about 240 kB queued, and became another stream's class, at 4,240 kbps. So the backlog left in half a second.
Readings of 0.2 s showed it: a steady 1,008 kbps, and then 5,100, which is more than the sender ever sent.

**The fix.** The adopted classes' queues are emptied before they get their new rates. Their streams are stalled just then, so nothing is lost that was promised. The stream then gets 1,023 kbps.
It costs one more `tc` command for each stream at a restart, which the test of those commands now expects.

| wrong guess | trial | result |
| --- | --- | --- |
| The lease runs out after 3.5 s, and frees the stream with the films. | A dead enforcer, for 6 s | The stream stays at its grant. |
| It is unshaped between the new rules and its new class. | Dropping it until then; slowing `tc` and `nft` | No change. |
| It is unshaped between a stall and its class. | A stalled stream is given a grant | It keeps its class through the stall. |

**Also seen, and open.** The 384 queues of each interface make a relay slow to start when others hold the kernel's network lock. Four copies of the test at once, on a full machine, failed in three: a relay was not up within 60 s, or a start was refused.
At `f0a884a`, with 64 queues, six copies passed on four cores.
