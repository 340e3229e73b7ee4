# A home lost a quorum that it already had

**Found by** chaos run 50006894.

**How it showed.** After a power cut, a home heard three of its four voters, and gave the fourth 12 s to boot. Meanwhile one of the three died, and came back with an empty disk. The home's streams then waited for the fourth, which stayed dead for six minutes.

**The cause.** A recovery counted only the reports of neighbours that were still alive, since only those can be asked for their sessions.

**The fix.** It remembers each neighbour's report. That stays a vote if it has no version, fence or branch that the copies within reach lack. Nothing is committed during a recovery, so the report cannot have become stale. It costs nothing.

**Tests.** `test_a_voter_that_dies_after_it_has_reported_keeps_its_vote` in `tests/protocol/ledger/test_dead_replicas.py`, and that run in `tests/lab/chaos/starts-that-wait/`, since it now has [a dip before a late start](a-dip-before-a-late-start.md).
