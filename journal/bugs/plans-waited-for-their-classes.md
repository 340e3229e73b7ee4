# Plans did not hold until the kernel had made their classes

**Found by** the tests of 3,000 households, and a tester of the stated limits.

**How it showed.** When 3,000 households began at once, plans did not hold for 6 to 15 s. While the kernel was slow to take classes, no plan held at all.

**Cause.** A plan was only the ceiling of an HTB class, and a packet with no class passed.

**Fix.** Such a packet is policed. If the classes have not been written for 8 s, all packets are. See [the design](../a-plan-needs-only-the-file.md). Hardware offloading still bypasses tc, and so the gate.

**Test.** `gate/test_policing.py`.
