# Tests in tiers

**The problem.** `make test` ran everything: 16 minutes on 32 cores, as root, with apt and ns-3. At `938e6bbb` its simulated part alone took 89 core-minutes, of which one sweep of 200 seeds took 17.

**Where to cut.** Of 2,039 simulated test functions, those that took up to 1, 3, 5 and 10 s added up to 324, 740, 955 and 1,378 s. Ten minutes on two cores is 1,200 s, less lint, so the line is at 3 s.
A script marked the 202 functions over it as `slow`, from one timed run. A file of recorded times would have chosen the tiers by itself, but a mark is visible beside its test, and needs no upkeep by a tool.

| tier | on two cores of a busy machine, one run, with `.venv` made | tests |
| --- | --- | --- |
| `make check` | 39 s | 684 |
| `make test` | 533 s | 3,361 |

`make test-system` has the rest, and `.ci/run` runs it too, so no test was dropped.

**What went wrong.** Two batches of chaos became single tests of over ten minutes each, so they were given a pool of processes. That pool was forked, and three tests then hung in one run of two:
their process had already solved an optimum, and its children spun waiting for HiGHS's threads, which a fork does not copy. The workers are now spawned.

**On eight cores.** The tests in real time ran on a quarter as many workers as there are cores. They add up to 12,700 s, so two workers would take 106 minutes. But they use only 2,850 s of processor time.
With eight workers on a machine whose load was between 20 and 45, 4 of 1,058 failed. Three of those had run out of processor: 28 emulated relays after a power cut, three emulators that start together, and a home with 10,000 streams. The fourth was [a bug](bugs/a-rivals-burst-made-a-link-seem-fast.md).
So tests like those three are marked `hungry`, and still have four cores each. The rest have a worker for each core. No limit or workload changed.

With ten workers and a load of about 45 on eight cores, three of the 1,088 tests in real time failed, and are now `hungry` too:

| test | how it failed | three repeats at a load of 30 | the same at `40f71bdf` |
| --- | --- | --- | --- |
| a download that has just begun | 4,906 kbps, where 4,961 are asked | 5,222, 4,903 and 5,068 | 4,919, 5,082 and 5,053 |
| downloads that begin at once | 12,539.08 kbps, where 12,539.13 are asked | about 13,700 | about 13,700 |
| a household behind a router with no relay | lost base packets in the downloads' first second | passed | passed |

So the first has no margin, in the old code either. The test of the long download has the same limit, and is marked too. The third's cause was not traced.
