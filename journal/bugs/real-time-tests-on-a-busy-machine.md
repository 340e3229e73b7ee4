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

## Three more, under busy loops and pauses of 300 ms

No limit has changed in these either.

**The flood was too slow** (6 of 6). Its thread needs 2.2 s of a processor for 6 s of flood, and the scheduler's counters showed it waiting for 6.4 s. It now has the highest priority, as the valley's senders have, and sends 57 of its 59 Mbps.

At full strength, the test then lost base packets in 5 of 34 noisy runs, one of them in 8 at `8b693ecc`, and in none of 8 quiet ones. In the three that were traced, a throttle's last cut had ended just under what fits, and its rise of 4% a second overflowed the queue after 2.3 to 3.7 s.
A throttle now holds for 2 s of use after a cut, which costs downloads 2 s of their climb. None of 12 runs then lost a packet. But those ran three at once on three busy cores, where late relays cut too often, and in three the flood got less than the test asks. A longer flood still overflows a queue of 0.1 s now and then, since a throttle finds the limit only by passing it.
In 20 more runs, at a load of 55 to 99 on 32 cores, none lost a packet, and in one the flood got 5,065 kbps for 6,270. Counting every overflow as congestion was tried too. It cut too deep in 2 runs of 9, and was dropped.

**`why` in a lane** gave 5,689 for 6,180 once. That is 8% of its 2.7 s, or one pause of the test's own sender, so `why` was probably right. The flood now waits a second in a kernel queue at its source, which sends on through a pause. 6 of 6 passed.

**The valley** gave 3,350 for 4,000, which fits a pause of its senders at the window's end. It now takes the first window in which no sender was 80 ms late.
Its four missing base packets did not recur. The faded link's full queue holds 1.2 s, and the test waited 1 s, so they may only have been late. It now waits until a later packet has arrived.

## Repeats at `f937bb44`, on three cores

| test | three at once, with no added noise | four or five system tests at once |
| --- | --- | --- |
| the seventeenth hop | 20 of 20 passed, with at least 18,913 kbps for 17,707. | 19 of 20 passed. One had 15,918, which is not traced. |
| the ceiling, with streams | 20 of 20 passed. | 20 of 20 passed. |
| the valley, with pauses of 300 ms | | 3 of 3 passed. |
| a download over a slower link, likewise | | 3 of 3 passed, with at least 12,983 for 12,539. |
| the flood with a claimed capacity, likewise | | 1 of 3 passed. None lost a base packet. |

In the last column, the first two tests had the others beside them only for their earlier runs.
One flood got 6,133 kbps for 6,270. In the other failure, the stream sent 107 base packets for 150, while its relay ran up to 0.53 s late. These failures are open.
