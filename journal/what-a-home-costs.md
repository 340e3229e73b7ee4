# What a home costs beside its allocator

A sixth of a core leaves 3.3 ms for each of 50 starts and stops a second. `experiments/gateway/no_allocator.py` replaces the allocator with a stub, to show what the rest takes.

Each row is one run of 3,000 streams in five villages, on a busy machine. They arrive at 400 a second, and then 50 a second are swapped for 12 s.

| | ms a start, arriving | ms a swap | p99 of a swap's start |
| --- | --- | --- | --- |
| neither change | 2.35 | 5.5 | 0.30 s |
| full collections only when the heap has grown | 1.99 | 5.4 | 0.39 s |
| requests in batches | 1.94 | 4.6 | 0.63 s |
| both | 1.69 | 4.3 | 0.62 s |

Steady streams take 1.2% of a core. **Swaps take 21%, which is over the budget before any allocation.** In a profile, the ledger had 3.8 points, aiohttp 3.4, the transport 2.9 (1.7 in compression) and the collector 1.9.
Batches cost a start 0.3 s at a busy home. A swap takes three HTTP requests, and a start's number cannot be fetched ahead, because it belongs to one name.

A home remembers each stop for ten minutes, which is the likely reason that its memory grows under churn. A stopped stream now drops its session and terms, and equal ladders are shared. That gain has not been measured.

## A stream begins with its subscription

The grant in a start's answer expires after 1.05 s, so a slow subscription made a stream run, stall and run again. The library now never applies that grant, which costs a start one more round trip to its home.
Subscribing before the start would save that trip, but needs a new kind of order and a fallback for a broken connection, so it was not built.
