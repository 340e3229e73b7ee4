# A random tag is rolled back

**Found by** a tester of the fix for [two names with one hash](two-names-with-one-hash.md).

**How it showed.** A relay that had taken a random tag was rolled back to release 1.0.0. Its neighbours never heard it again. One took it for dead, and squeezed a start in beside its stream.
A hub that restarted meanwhile took it for its namesake, and then never heard the namesake again, even after every relay had been upgraded.

**The cause.** Release 1.0.0 sends under its name's hash, and gives no name. The neighbours had saved the random tag, so the hash stood for nobody, or for the namesake.

**The fix** is in `transport/nameless.py`. A datagram without a name may be from any neighbour in range whose name has that hash. All of them are polled, and one that answers in its verified epoch is ruled out.
If its namesake has the tag, that one is warned and takes a random one, or loses the tag if it has gone. If it cannot change, nothing starts or speeds up on that channel, as in any clash that lasts.

A relay that is being ignored for its tag also says so in its status again. That had been lost, with its test.

**The tests** are in `tests/protocol/test_rollback_of_a_random_tag.py`.

**What it cost.** Such a rollback takes about 2 s longer than a restart, and 5 s more if the namesake carries streams, which then stall once.

**What is left.** If both are silent while the radio lists both, nothing tells which one is back. The neighbour waits, since a wrong guess would store one home's ledger under the other's name.
