# A home waited twice for dead replicas

**Found by** the survey of `60a44b9`.

**How it showed.** When replicas died together and one was noticed first, requests waited 24 s. A power cut during a change of replicas made the 315 s into 325 s, and a short pause began the 300 s again.

**The cause.** The home kept a new set of replicas that was dead too. It counted the 12 s from its recovery, though the change had long been on its disk. A pause threw away the recovery's state.

**The fix.** It chooses the new set again, counts from its start, and carries the wait across a pause.

**Tests.** `tests/protocol/ledger/test_waits.py`.
