# A capped stream passed its cap while its home restarted slowly

Found by `tests/radio/linux/test_valley.py`, once in three runs of the real-time tests, at `99679b0f`, beside 27 other busy processes. **It is open, and its cause is not found.**

A sender that marks every packet as base, and sends 4,000 kbps under a cap of 1,000, got 1,369 kbps over the 3.9 s in which its home was killed and came back. The test allows 1,200. Another slow restart, of 4.8 s, let 1,118 through.

| guess | trial | result |
| --- | --- | --- |
| The lease runs out after 3.5 s, and frees the stream with the films. | A dead enforcer, for 6 s | The stream stays at its grant. |
| It is unshaped between the new rules and its new class. | `tc`, and then `nft`, slowed by 0.6 to 1 s at a restart | It stays at its grant. |
| It is unshaped between a stall and its class. | A stalled stream is given a grant | It keeps its class through the stall, so there is no such time. |

Not tried: whether making the 384 queues of an interface again resets HTB, and lets a packet through each time.

Those queues also make a relay slow to start when others hold the kernel's network lock. Four copies of the test at once, on a full machine, failed in three: a relay was not up within 60 s, or a start was refused. At `f0a884a`, with 64 queues, six copies passed on four cores.
