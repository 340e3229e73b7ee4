# The emulator answered 500 to a fault whose body came after its headers

**Found by** a tester of the origin, at `7ae0cc0f`. Scripts that posted faults failed now and then.

**Cause.** The bound on unfinished bodies, new in `d84ca6d1`, was looked up in servers that have none.

**Fix.** Those read the body plainly.

**Test.** `tests/daemon/test_parameters.py`.
