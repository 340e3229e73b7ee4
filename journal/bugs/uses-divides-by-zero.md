# The radio could crash its relay by asking for the links' use

**Found by** the survey of `60a44b9`.

**How it showed.** `Relay.uses` raised `ZeroDivisionError` if a rival link went down while a group was new and datagrams were waiting. The Linux radio calls it every 0.1 s, and an exception there ends the daemon.

**Cause.** Between two steps a group can still have a link whose capacity is 0. The simulator never read a relay between steps.

**Fix** (`guarding/guard.py`). A link that is down takes no airtime. Chaos now reads its relays between steps in every way that the daemon does (`chaos/watched.py`).

**Tests.** `tests/protocol/test_between_steps.py`.
