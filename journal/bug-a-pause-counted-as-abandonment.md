# A pause just after a restart abandoned confirmed streams

**How it showed.** Chaos seed 27010867 broke `durability`. A home was paused 12 ms after its restart, for 373 s. When it woke, it stopped two streams as `abandoned` within 0.2 s, before their senders had followed them again.

**Cause.** A recovering home leaves a pause out of its 300 s only when it starts afresh. A relay that has met no neighbour yet does not start afresh, so its whole pause counted as time in which nobody had followed.

**Fix.** `Recall.attempt` leaves out whatever part of the time since its last attempt is over 1.05 s, whether or not the relay has noticed a pause.

**Cost.** No format changes. A home whose steps take over 1.05 s waits longer before it goes on without its neighbours.

**Tests.** `test_a_long_pause_just_after_a_restart_abandons_no_stream` in `tests/protocol/ledger/test_waits.py`, and that seed among the past failures.

**A second reader** tried 16 patterns of pauses, which held, and found three faults. Their tests are in `tests/protocol/ledger/test_pauses.py`.

- A second pause, before any neighbour was met again, abandoned a followed stream that was in doubt. The ledger now looks at its doubts every second, and begins their wait again after a gap.
- The fix made a start that was first sent during the pause look like one from before the restart, so it waited. Starts are now compared with the time of the restart itself.
- **Still open:** each pause begins the 12 s for a late replica again, so a pause in every 10 s keeps the home from answering. No fix was tried.

Nobody has tried to break those two changes. By reading, the daemon's own count toward abandonment (`Shell.end_abandoned`) includes pauses too, for a stream that had no follower when the pause began. That is not tested.
