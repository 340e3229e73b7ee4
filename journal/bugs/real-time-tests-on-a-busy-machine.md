# Real-time tests that fail on a busy machine

**Found by** the full CI and repeats at `b053a5d2`.

| conditions | result |
| --- | --- |
| The full CI, beside 12 busy loops and ten other real-time tests | Three failed within about a minute. Both tests of `base_packets_lost_in_shared_air` lost base packets (4 and 2), and one had 4,612 kbps for 4,961. A fenced download had 17,298 for 17,707. |
| Those tests on ten cores with no busy loops | 36 of 36 passed. The least margin was 2.7%. |
| The seventeenth hop and the ceiling, with busy loops and pauses | 20 of 20 passed, each. |
| The same on four cores, beside the CI | The ceiling passed 20 of 20. The seventeenth hop failed 1 of 20, with 16,758 for 17,707. |
| The 126 new real-time cases, once with busy loops and pauses | None failed. |
| 353 cases of `tests/gate` and `tests/radio`, likewise | Four failed: a fade between plain routers (tail and gap, a delay of 0.26 and 0.18 s for 0.04), a flood in a lane (5,681 for 6,180), and the valley (3,283 for 4,000). |
| The real-time tests alone at `7ae0cc0f`, while the host took 986 processor-seconds in 24 minutes | Six failed and 655 passed: four rates 10 to 30% low, and two losses of base packets. |

**First cause: the tests' link lost capacity.** It was a token bucket of 4,500 bytes, which is 1.8 ms, and so lost time whenever its timer was later than that. These are the worst 3 s of 87, with no airfare:

| processor-seconds that the host took | 4,500 bytes | 20,000 | 50,000 |
| --- | --- | --- | --- |
| 0 (three runs) | 99.5 to 99.7% | 100% | 100% |
| 4, 4 and 9 | 99.7, 98.1 and 95.9% | 99.9 to 100% | 100% |
| 92 | 79.9% | 98.1% | 99.8% |
| 118 | 86.0% | 98.7% | 99.9% |

So a link of 20 Mbps carried 16, while the relays were told 20 and the tests demanded 90% of it. That this caused each failure above is an inference.
The bucket now holds 20 ms, and the queue behind it is shorter by as much. No limit, window or workload has changed.

**Second cause: the test's sender exceeded its grant.** The fade between plain routers failed 5 times of 5 under pauses, although a trace showed the right capacity and no queue on the link.
After each pause the sender sent all that it owed, which then stood in its own stream's queue. It now makes up for 20 ms at most, as in the test of upper layers.

After both mends, all 722 real-time cases passed or failed as expected beside 45 other busy processes, while the host took over 1,000 processor-seconds.

**Third cause: a download that was not greedy.** The test of weights at a later hop gave 3.4 for 3 in 2 of 50 runs with pauses, and 2.98 to 3.01 in the others.
In both failures the shares were exact until one connection's TCP, which had left a hole unrepaired for 3 s, filled its window of 2 MB and idled for half a second. Why it left the hole is not known. Each household now has two connections, with the same limit.

**Still failing under busy loops and pauses of 300 ms, and not traced.** The test of a claimed capacity could not send its flood fast enough (2 of 2). `why` in a lane gave 5,689 for 6,180 (1 of 1). The valley lacked its last four base packets (1 of 2).
