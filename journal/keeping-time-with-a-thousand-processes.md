# Keeping time with a thousand processes

**The problem.** The launcher may be at most 0.5 s late with a request or a fault, and its senders' lines are the record's clock. It shares 32 cores
with up to 1,000 relays, which may all crash and restart at once.

**Who forks.** A relay takes about 45 MB alone, so relays are forked from a process that has loaded everything; the mean relay of
`evening` then takes 14 MB (PSS). The launcher cannot fork them itself once it has threads and an event loop, so it first forks one
"nursery" for every 16 relays, up to the number of cores. It sends the signals itself, so a crash is stamped before any sender can notice it.

**Priorities.** 1,000 relays with a stand-in for the protocol, all killed at 14 s and all restarted at 17 s; one run each. The worst lateness, in seconds:

| | request | crash | restart |
| --- | --- | --- | --- |
| nurseries in sessions of their own, relays at niceness 10; a restart stamped at its fork | 0.37 | 0.26 | 0.86 |
| the same in the launcher's session; a restart stamped when it is ordered | 0.70 | 0.35 | 0.54 |
| nurseries at niceness 10 too, and all under `SCHED_BATCH` | 0.32 | 0.29 | 0.16 |

The last relay was up 0.87 to 0.97 s after the order in all three. So the change of stamp made nothing faster: it counts booting as time in which
the relay owes service, which is the stricter reading. The real gain was `SCHED_BATCH`, under which a process that the launcher wakes does not take its core.
With the real protocol, `faults` (600 crashes at one instant) was at most 0.29 s late, and `evening` 6 ms.

**That was still wrong.** The first `emulate thousand` broke `stall` 164 times, all between 10.8 and 12.1 s: the busiest gateway fell silent, and its senders
rightly stalled themselves. We suspected a long computation, or the log blocking on the disk. Timing every step of a second run showed neither: steps of 0.2 s
held 0.01 s of work, and the rest was waiting for a core. The opening burst of starts takes about 21 cores, other programs were using 8 more, and at niceness 10 a
relay gets a ninth of what they do. Now the launcher steps up by 10 if it may, and the relays stay level with everything else. With 60 relays and 100 streams on two
cores, beside three busy loops, two runs each:

| | relays' timers over 0.25 s late | senders that stalled themselves |
| --- | --- | --- |
| relays step down | 6, 12 | 5 or more, 4 |
| the launcher steps up (chosen) | 0, 0 | 0, 0 |

`thousand` then broke no promise, in one run: starts were at most 29 ms late, and relays' timers were over 0.25 s late 14 times, by 0.62 s at worst. So the
opening burst still leaves little slack. The mean relay took 1.8% of a core and 16 MB.

A later `thousand`, whose opening burst shared the machine with other meshes, stalled one stream for 2.6 s on a whole route. We ran its first 15 s three times in each of three ways:

| | the latest timer | false stalls |
| --- | --- | --- |
| alone | 0.43 s | 0, 0, 0 |
| beside ten busy loops | 0.87 s | 2, 3, 6 |
| the same, with relays 9 steps above them | 0.94 s | 1, 1, 0 |

A relay that is 0.7 s late is as good as paused, and its streams are stalled as they should be. Stepping up helps, but is no cure and takes the machine from its owner, so we left it.

Without root it falls back to the old way. A relay now logs a warning whenever it runs late, which would have saved us the search. One thing is unexplained: in the starved
runs, single senders took up to 7 s to reconnect to a relay that was never 0.5 s late. We suspect that the event loop accepts only one connection a turn.

**Memory.** Forked, the mean relay of a 60-relay run took 10.8 MB, nearly all of it pages that it had written to. Filling the holes in the parent's heap before
forking, so that children would not scatter writes over shared pages, made it worse (11.5). `gc.freeze()` made no difference in 45 s (10.76 against 10.82); we keep it for
the full collections of longer runs.

Alone, a relay took 57 MB, against a limit of 50, although its imports came to 47. Typer loads pydantic only once it parses a command line, and aiohttp reads the system's
certificates when it is imported. `airfare relay` now replaces itself with a fresh interpreter that does neither: 44.5 MB. Idle, it woke at most once in 20 s.

Under churn it grows for ten minutes, which is how long a home remembers a stream that has ended. The home of a chain of three relays, resident:

| starts a minute | 2 min | 10 min | 20 min | last |
| --- | --- | --- | --- | --- |
| 57 | 45.3 MB | 47.1 | 48.1 | 48.2 at 48 min |
| 380 | 50.9 | 59.5 | 60.8 | 60.8 at 36 min |
| 380, once at most 1,024 ended streams are kept | 51.5 | 57.9 | | not run longer |

So it levels off, but a very busy home passes 50 MB. The bound on ended streams stopped the store's growth at 4 minutes and not the memory's, so something else
is kept for those ten minutes. Cancelled alarms were one such thing, and are now swept; [an-hour-of-churn.md](an-hour-of-churn.md) goes on from here.
