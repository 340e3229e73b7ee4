# The audit could crash just after it had solved for the optimum

**Found by** the full CI at `7ae0cc0f`, once: a segmentation fault just after `solve_all`, in a thread that was not Python's.

**Cause, by inference.** HiGHS gives each calling thread workers of its own, 15 on 32 cores. They were still running after the pool had closed, in 4 tries of 4. The crash itself did not come again in 1,300 pools.

**Fix.** The pools of the audit and of `airfare plan` have threads with no such workers (`airfare_lab/solvers.py`). **Test.** `tests/lab/test_solvers.py`.
