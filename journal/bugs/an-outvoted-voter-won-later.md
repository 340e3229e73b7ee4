# An outvoted voter undid later changes

**Found by** a tester of the ledger's fixes.

**How it showed.** Two old disks outvoted a voter that their manifest did not list as a replica. The home then confirmed a start, a cap and a stop. At its next restart that voter was back, and all three were lost.

**The cause.** The home skipped incarnations and began a branch only if a replica was missing. So it used an incarnation that the missed history had used too, with more writes, and that history won.

**The fix.** Every quorum that leaves a gap also skips incarnations and begins a branch.

**The cost.** A power cut that leaves any voter dead raises the first number of the versions by 1,000.

**What was left.** Such a voter was not given 12 s to boot. [It now is](a-late-voter-was-not-awaited.md).

**Tests.** The two that use `with_a_spare_voter_outvoted`, in `tests/protocol/ledger/test_diverged_histories.py`.
