# A long run against no shaper

**The problem.** Testers found that a gate cut resting players off, and that a stopped relay slowed its households after 40 s. The tests had missed both, since each looks for seconds at one kind of traffic.

**The design.** `make soak` plays a seeded story twice at once, with airfare and without: four routers, eight households that watch, download or upload in spells, and a fault about once a minute.
The faults are signals to a relay or a gate, flushed firewalls, fades and outages. It uses the namespaces of `make packets`, with token buckets for radios. ns-3 and real players would need several cores for each run.
Its links have true figures, so it does not test the learning of a radio's capacity, and its players never change their bitrate.

A film must get 95% of its twin over the run, and 70% in any 30 s. A transfer must get 75% and 50%, after what films have gained. No silence may be over 5 s longer. These limits were set before the first run.

| seeds | four cores, shared with | result |
| --- | --- | --- |
| 1 to 3, for 480 s | little else | Passed. Transfers got 76 to 105% of their twins, and films 103 to 112%. |
| 4 to 9 at once, for 600 s | other tests, so that relays ran up to 6 s late | 4 and 6 passed, 5 and 7 failed, and a connection that timed out in 8 ended the harness. A timeout now counts as silence. |
| 5, 7 and 8 again | tests of a lower priority | Passed. |
| 9 to 13 at once, for 540 s | a whole test suite | Passed. |

**What it found.** None of these was fixed with it.

- In seed 1, a download beside two films with segments of 1 and 2 s got 3.9 Mbps, against 5.6 unshaped. Loans follow use a quarter of a second late, and a film's last reading counts for another quarter.
- In the failed run of seed 5, a starved relay took its stopped neighbour for a tail, and that neighbour's downloads got a fifteenth for 45 s. The grants suggest that it had learned far too low a capacity. That, the failure of seed 7 and the timeout were not traced.
- In a shortened seed 5, a neighbour came back during a tail's first trial and shaped an upload, which drained the queue of the way back. The trial was believed, at 3.8 Mbps for a link of 20, and downloads had a third for 8 s.
  Once a tail's fence was lifted at its relay's return, two of three runs still had such a dip, of about 12 s.
