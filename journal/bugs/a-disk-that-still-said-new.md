# A copy of a disk from before its first boot lost every stream

**Found by** a tester of the core.

**How it showed.** A card was copied between `airfare setup --new` and the first boot. It was put back in a power cut, and the neighbours booted 5 s later. Confirmed streams were `unknown`, and a stopped one ran again.

**The cause.** The marker that `--new` leaves counted as `--trust-disk`. The home founded a new ledger as soon as no neighbour was alive, and overwrote their copies when they came.

**The fix.** The marker counts only once a neighbour has reported, and only if no disk within reach remembers the home. Otherwise the home recovers as with an empty disk. The marker stays until then.

**The cost.** A new relay answers 503, in its listing and its health too, until it hears its first neighbour. It could take no stream before that anyway.

**What is left.** If the only neighbours that are up have never met the home, it is still taken for new. That is just what a new relay sees.

**Test.** `test_a_copy_of_its_disk_from_before_its_first_boot_loses_no_stream`, in `tests/daemon/test_main.py`.

**Since then.** Its streams [return](two-histories.md) when a neighbour that has them does.
