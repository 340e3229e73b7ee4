# A box that woke beside its spare ended a stream as lost

**Found by** a tester of the core, on real processes.

**How it showed.** A gateway was paused or cut off while a spare of its name confirmed a cap. The sender then followed at the gateway with its last version, and the stream was stopped as `lost` on every disk.

**The cause.** `Book.follow` concluded that no disk had the cap because this run had heard every neighbour. It had heard them before the spare began.

**The fix.** The home first takes the panel over under an epoch above the follower's. That needs the replicas, which then show it the cap.

**The tests.** The last in `tests/protocol/ledger/test_spare_boxes.py`.
