# Just after a pause, `sender.grant` was a rate that had been withdrawn

**Found by** a tester of the clients, on real processes.

**How it showed.** A program that reads `sender.grant` for each frame was paused for 4 s, and its stream was stopped meanwhile. Its first reading afterwards was the old rate.

**Cause.** The stall takes several turns of the event loop to be reported, and the program's timer fired first. Only `async for` looked for a pause.

**Fix.** `sender.grant` looks too, and gives the stall that is about to be reported.

**Test.** `test_nor_is_it_the_grant_in_force_just_after_the_pause`, in `tests/client/test_sender.py`.
