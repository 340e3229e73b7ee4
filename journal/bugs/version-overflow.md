# One false ask made an honest relay's datagrams unreadable

**Found by** the survey of `60a44b9`.

**How it showed.** A neighbour opened a flow with the version 2^53 - 1. The next hop's offers then had a version that nobody can decode, and so did every datagram that carried one.

**Cause.** A flow counts on from the version in its first ask.

**Fix** (`guarding/transit.py`). No flow is opened from a version over 2^52. The hostile test, run with numbers at the bounds, found only one other overflow, in a ledger's incarnation.

**Test.** The last in `tests/protocol/test_hostile.py`.
