# The map called a full link idle

**Found by** a tester of the operator's tools. A link at 89% showed as idle, at a price of 0.00, when its sending relay refused the map's token.

**Cause.** Only the sender reports a load, and no load meant idle.

**Fix.** No load means unknown unless both ends can be read.

**Test.** `tests/map/test_directory.py`.
