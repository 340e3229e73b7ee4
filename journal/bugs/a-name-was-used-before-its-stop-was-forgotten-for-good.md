# A refused start ran, because its name had been freed on one disk only

**Found by** `make verify`, in story 33386 of the ledger's model.

**How it showed.** A home forgot a stop after its ten minutes, and at once wrote a new start of that name. Both facts reached one replica, and the home crashed.
It came back without that replica, found the stop, and refused the retry as `cancelled`. When the replica returned, the stop was forgotten after all, and the refused start ran.

**The cause.** The home acted on a forgetting that was not committed.

**The fix.** A start waits until the forgetting of every earlier row of its name is committed, unless that row's panel is closed.

**The cost.** A start that comes within about a second of that forgetting waits for the rest of it.

**The test.** The model's `Forgetting` stories aim at this, and run in `tests/verify/test_models.py`.
