# The emulator hung on restarting a relay with a large old disk

**Found by** a tester of the clients and connectors.

**How it showed.** In `airfare up`, a restart with `"disk": "old"` never returned if the relay had had some 1,600 streams, and nor did any later restart.

**Cause.** uvloop makes a pipe that it watches non-blocking. Only a part of the order was written, and the error was taken for the other end's death.

**Fix.** The pipe is made blocking again.

**Test.** `test_an_order_with_a_large_disk_arrives_whole`, in `tests/lab/emulator/test_nursery.py`.
