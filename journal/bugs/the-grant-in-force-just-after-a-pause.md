# Just after a pause, `sender.grant` was a rate that had been withdrawn

**Found by** a tester of the clients, on real processes.

**How it showed.** A program that reads `sender.grant` for each frame was paused for 4 s, and its stream was stopped meanwhile. Its first reading afterwards was the old rate.

**Cause.** The stall takes several turns of the event loop to be reported, and the program's timer fired first. Only `async for` looked for a pause.

**Fix.** `sender.grant` looks too, and gives the stall that is about to be reported. Nor is the grant applied that comes with a cap's answer after a pause.
In the first version each reading counted as a sign that the loop runs. A tester read the grant while blocking the loop, and was then handed a withdrawn rate.

**Test.** `test_nor_is_it_the_grant_in_force_just_after_the_pause` and the two tests after it, in `tests/client/test_sender.py`.
