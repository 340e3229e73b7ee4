# Sweeping chaos with crowds

## The question

Do the promises hold in thousands of fresh runs of chaos, now that it has crowds of up to 1,000 streams? And what have the changes to the protocol cost `evening` and `town`?
A run with a crowd takes about 15 s of a core, so 5,000 runs need one machine of 32 cores for about half an hour.

## The sweeps

A run is wrong if it breaks a promise by more than lateness. No judge was changed.

| seeds | commit | runs | wrong | late | what was wrong |
| --- | --- | --- | --- | --- | --- |
| crowds, from 70000001000 | `548e4d41` | 600 | 6 | | the optimum. Five were mended, and one was the generator's fault |
| crowds, from 70000001000 | `2fd479bc` | 1,500 | 7 | 0 | the optimum. Two were mended, of which one had 51% |
| crowds, from 70000003000 | `da0b23b6` | 1,000 | 2 | 0 | the optimum: 70000003648 has 91%, and 70000003877 has 85% |
| crowds, from 70000005000 | `6dcf4cba` | 200 | 0 | 0 | |
| far rivals | `548e4d41` | 300 | 49 | | overloads, and needless preemptions. They are open |
| aimed at stewards | `548e4d41` | 400 | 0 | 5 | |
| from 48200000 | `548e4d41` | 1,500 | 1 | 1 | 48200530, a dip after a wobble. `40f71bdf` had 3 wrong and 2 late |
| from 49100000 | `2fd479bc` | 1,500 | 1 | 3 | 49101300 is active for 0.17 s too long |
| from 49200000 | `da0b23b6` | 1,500 | 2 | 1 | 49200471 is preempted although it fits, and 49201362 waits for an answer |
| from 49300000 | `a1212c19` | 1,500 | 2 | 2 | 49300999 and 49301185 are preempted although they fit |
| from 49400000 | `6dcf4cba` | 500 | 3 | 0 | 49400008 stalls with no need, 49400131 has no answer, and 49400268 is squeezed in after three crashes and a lost disk |

So 8 of the 5,000 fresh runs in the last four rows are wrong. Each of the eight fails in the same way at `40f71bdf`, and none has been traced.

`make verify` passes its 79 cases at `a1212c19`, and the adversary its 1,000 runs.

## The cost

Simulated, with seed 1 and one run each.

| | `40f71bdf` | after the changes |
| --- | --- | --- |
| `evening`: picture | 0.974 | 0.973, at `6dcf4cba` |
| its switches a minute | 2.36 | 2.21 |
| its median start | 3.09 s | 3.06 s |
| `town`: picture | 0.791 | 0.839, at `da0b23b6` |
| its switches a minute | 9.87 | 8.39 |
| its late answers | 3 | 4 |

The source has 84,600 lines, where it had 81,500. The runs on hundreds of real processes, the outside check, the soak and the benchmark of sectors were not repeated.
