# Equal ladders count many times toward a home's limit

**Found by** a tester of the limit on ladders, on real processes. **Open.**

**How it showed.** Streams went round 1,100 titles of 32 layers, which is 35,200 layers. After about 5,000 starts every start got 503, in 2 runs of 2. With 100 titles, none did in 5,600.

**The cause.** A home counts ladders by identity. They are shared only through a cache of the latest 1,024 values, so an evicted ladder comes back as a new object.

**The likely fix.** Share a ladder for as long as any row has it.

**The test.** That of a ladder which counts once, in `tests/protocol/test_order_of_requests.py`.

**It is fixed.** Each copy now counts the rows of each ladder by its digest, and gives equal ones the same object for as long as any row has it. That costs one more hash for each new row. The expected failure in `tests/protocol/test_order_of_requests.py` passes.
