# A pause just after a restart abandoned confirmed streams

**Found by** chaos run 27010867.

**How it showed.** Chaos seed 27010867 broke `durability`. A home was paused 12 ms after its restart, for 373 s. When it woke, it stopped two streams as `abandoned` within 0.2 s, before their senders had followed them again.

**Cause.** A recovering home leaves a pause out of its 300 s only when it starts afresh. A relay that has met no neighbour yet does not start afresh, so its whole pause counted as time in which nobody had followed.

**Fix.** `Recall.attempt` leaves out whatever part of the time since its last attempt is over 1.05 s, whether or not the relay has noticed a pause.

**Cost.** No format changes. A home whose steps take over 1.05 s waits longer before it goes on without its neighbours.

**Tests.** `test_a_long_pause_just_after_a_restart_abandons_no_stream` in `tests/protocol/ledger/test_waits.py`, and that seed among the past failures.

**A second reader** tried 16 patterns of pauses, which held, and found three faults. Their tests are in `tests/protocol/ledger/test_pauses.py`.

- A second pause, before any neighbour was met again, abandoned a followed stream that was in doubt. The ledger now looks at its doubts every second, and begins their wait again after a gap.
- The fix made a start that was first sent during the pause look like one from before the restart, so it waited. Starts are now compared with the time of the restart itself.
- Each pause began the 12 s for a late replica again, so a pause in every 10 s kept the home from answering.

**One rule replaced those fixes.** Each wait had its own idea of a pause, and four more were wrong:

- The daemon stopped a stream as `abandoned` if it had no follower when a long pause began.
- A stop was forgotten during a pause of ten minutes, so a retry that had been waiting in the socket ran the stream again.
- Such a retry also passed for a new start after an abandonment, since its `waited_s` was counted from the moment of reading.
- Short pauses kept a stream in doubt for ever although nobody followed it.

Now `Clock.awake` leaves out every pause of 1.05 s or more, and 2 s after it, in which queued input is read and the neighbours are met again. Every wait of the ledger that gives something up runs on it,
and so do the memory of stops and the daemon's count. A home that pauses at least every 2 s gives up nothing until that ends. The tests are in `test_pauses.py`, and the daemon's is in `tests/daemon/test_main.py`.
