# Heartbeats and cuts queued behind starts

**Found by** the check from outside.

**How it showed.** On a crowded machine, `make outside` stalled streams for up to 51 s across a relay with a tenth of a core (`flood-ahead-of-a-cut`), and for 35 s at a home with a fifth of one (`crowd-at-a-slow-home`).
It was no regression. On quiet cores the same code kept the first run, and with 55% of those shares it was `ee63604`, the earlier code, that did worst.
In the simulator, a slow home also kept a sender at a stale rate for 2.7 s after a fade, which is a wrong answer.

**Cause.** A step ran at most 64 timers, oldest first. A burst of starts sets thousands, so at the slow home they ran up to 4 s late, although no step took much over 0.5 s.
Its heartbeats were among them. So its neighbours took it for dead, every stream stalled and was opened again, and that made more timers. A cut waited in the same queue.
Steps were also bounded only by counts, which on a slow processor added up to over a second. And the daemon could take several steps in one turn of its loop, while senders hear from it only between turns.

**Fix.** The timers that keep a relay heard ring in every step, and a cut or a break goes to the head of the queue (`protocol/clock.py`). Each kind of work gets 50 ms of a step at most, by a stopwatch that the caller supplies.
A relay with work left takes one step in a turn. A request's time counts from its arrival.

| one run each, with 55% of the usual share of a core | `ee63604` | before | after |
| --- | --- | --- | --- |
| `crowd-at-a-slow-home`: longest stall | 122 s | 68 s | 0.5 s |
| its latest answer was late by | 139 s | 95 s | 44 s |
| `flood-ahead-of-a-cut`: longest stall | 95 s | none | none |
| its latest answer was late by | 169 s | 29 s | 9 s |

The stalls that are left are of new streams [whose subscriptions were slow](a-slow-subscription-stalls-a-new-stream.md).

**Tried.** Taking up only four requests a step while older work waits. A slow home always has some, so retries then came faster than it took them up, and the queue grew for as long as we watched.

**Cost.** Shorter steps may make a flood of starts take a little longer. `flood-across-a-slow-relay` is at the edge of 10 s either way: two runs before had 0 and 6 late answers, and three after had 206, 119 and 0, late by up to 1.5 s.
A stopwatch is read once for each item of work.

**Tests.** `test_a_relay_that_is_seconds_behind_with_its_work_is_still_heard` and the two after it in `tests/protocol/test_slow_relays.py`, and the last in `tests/daemon/test_busy_home.py`.
