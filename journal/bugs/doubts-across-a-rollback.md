# A rollback made a stream of a placeholder, and the next upgrade brought old doubts back

**Found by** a tester of the operator's tools, with the real release 1.0.0.

**How it showed.** A home was rolled back while a followed stream was known only by its name. Release 1.0.0 listed it as a stream to `?`, which never ran, and a repeat of its start got `conflict`.
Another stream, which had been in doubt at a rollback and had run since, stalled for good at the next upgrade.

**The cause.** Both lay in rows under `ledger/`. Release 1.0.0 skips the `doubt` of a row, and never rewrites a row that it has not changed. So it took a placeholder for a stream, and left stale doubts and notes behind.

**The fix.** A placeholder is stored under `unknown/`. When a relay finds a manifest that 1.0.0 has stored, it deletes that ledger's placeholders, and rewrites its sessions as 1.0.0 saw them.

**What it cost.** One more write at the first start after such a rollback.

**What is left.** Release 1.0.0 prefers the home's own disk to a neighbour that returns later, so the start itself is lost, and its follower is told `unknown`. Only that release could mend it. A neighbour that runs 1.0.0 still stores a placeholder as a stream.

**Tests.** `tests/protocol/ledger/test_rollbacks.py`.
