# A home with an empty disk issued a version that it had issued before

**Found by** random rows of long outages and lost disks, in seed 307 of 2,000.

**How it showed.** A home went on by abandonment with two of its five neighbours, and announced a stop under the version (1002, 2000002). It lost its disk, went on with two others, and announced that stop under (1002, 2000000).

**The cause.** Both recoveries skipped 1,000 incarnations from the same old copy.

**The fix.** A home can tell that its disk is empty, and so that it may have forgotten such a skip. If a neighbour remembers it, it now skips 16,000.

**The cost.** The first number of the versions rises faster. A home ignores a follower's version that is 16 million past its disk, which now takes a thousand such recoveries.

**What is left.** A disk that is old, or empty for the second time, [still has this effect](two-abandonments.md). We tried leaving such stopped streams out of the listing and announcing no grant for them.
That only hid the lower version, which a request by name still got, and it kept from the operator which streams had been abandoned. So we undid it.
The time of day could order two abandonments, but a rooftop may boot without it, and the versions must hold under clocks that jump.

**Test.** `test_an_empty_disk_does_not_take_a_stopped_stream_back_to_a_lower_version`, in `tests/protocol/ledger/test_diverged_histories.py`.
