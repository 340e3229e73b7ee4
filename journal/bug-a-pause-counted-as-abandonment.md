# A pause just after a restart abandoned confirmed streams

**How it showed.** Chaos seed 27010867 broke `durability`. A home was paused 12 ms after its restart, for 373 s. When it woke, it stopped two streams as `abandoned` within 0.2 s, before their senders had followed them again.

**Cause.** A recovering home leaves a pause out of its 300 s only when it starts afresh. A relay that has met no neighbour yet does not start afresh, so its whole pause counted as time in which nobody had followed.

**Fix.** `Recall.attempt` leaves out whatever part of the time since its last attempt is over 1.05 s, whether or not the relay has noticed a pause.

**Cost.** No format changes. A home whose steps take over 1.05 s waits longer before it goes on without its neighbours.

**Tests.** `test_a_long_pause_just_after_a_restart_abandons_no_stream` in `tests/protocol/ledger/test_waits.py`, and that seed among the past failures.
