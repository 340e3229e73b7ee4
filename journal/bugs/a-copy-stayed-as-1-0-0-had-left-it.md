# An upgraded replica kept the copy that 1.0.0 had cut short

**Found by** a tester of the operator's tools.

**How it showed.** A home was upgraded before its neighbours, and started a layered stream. The neighbours were upgraded, and then the home lost its disk. The stream came back without its `source`.

**The cause.** Release 1.0.0 drops the fields that it does not know. A replica stored only higher versions, so its copy stayed short until the home next wrote.

**The fix.** A replica also stores the version that it has, if its copy lists no terms and the home's does. The home sends its ledger again to any neighbour that restarts, so this costs only that write.

**Test.** The last in `tests/protocol/ledger/test_rollbacks.py`.
