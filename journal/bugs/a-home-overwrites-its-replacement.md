# A home overwrites what its replacement has confirmed

**Found by** a tester of the fix for two boxes with one name.

**How it showed.** A home's cables were moved to a replacement box, which confirmed a stop, a cap and a start, and then back to the home, which had been left on.
All three were lost if the box had restarted once with a neighbour booting late. The start was lost if the home first met a neighbour that was off when it last booted.

**The cause.** The test for a takeover, which [that fix](two-boxes-with-one-name.md) added, was too narrow. Whatever it missed was fenced off and overwritten.

- It took every leap for a recovery without a proof. A quorum that leaves a gap leaps too.
- It skipped the neighbours whose copies this run had not read.
- It compared a copy with the home's present fence, so one missed copy hid all the others.

**The fix.** `ledger/takeover.py` asks two questions, and the home recovers again if both answers are yes.

1. Did the copy come after this run began? It did if it is above the home's last version, and either has changed since it was read, or knows of the home's last branch and of its gaps. An overlooked history does not.
2. Does it continue the home's ledger? It does if it is the same ledger and has not skipped as far as `--trust-disk` does, or if it is that ledger or its successor and names a read quorum of the home's replicas.

The copies that caused a recovery count as read afterwards, so none causes a second one.

**The tests** are the two `test_so_it_does_although_...` in `tests/protocol/test_same_name.py`.

**What it cost.** A running home now also yields to a box that was started with `--trust-disk` beside most of its replicas, as it would at a restart. Its streams stall for that recovery.

**What is left.** A box with no proof, beside fewer of the replicas, does not keep the home from committing. Then both may have confirmed changes, and the home keeps its own.
So it does if that box never found the home's ledger. Yielding would lose the home's changes instead, and two ledgers cannot be merged.

**Since then.** Two ledgers [are merged](two-histories.md) after all, which mends what was left.
