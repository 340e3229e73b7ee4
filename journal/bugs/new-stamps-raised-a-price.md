# New stamps raised a stream's price, and it gave up a layer

**Found by** chaos seed 83001612.

**How it showed.** After 70 s of still air, the only stream with an upper layer lost it for 0.6 s.

**The cause.** An idle steward next door ended its term, so its guests stamped their flows anew. The stream's path left its own steward's books for an instant, and came back as a new one.
That had lost the lowered price at which its sender wanted the layer that the pool had agreed on.

**The fix.** A new path takes that price and the agreed layers from the same flow's other part, or from the one that has just been removed.

**The test.** `test_a_path_that_leaves_the_books_for_an_instant_while_its_stamps_change_keeps_its_layers`, in `tests/protocol/allocation/test_search.py`.
