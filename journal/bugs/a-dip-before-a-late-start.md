# Utility dips just before a late start is admitted

**Found by** chaos runs 50002568, 50002862, 50002992 and 50003351, of 4,400. Runs 28003015, 31000202 and 41000101 were the same. It has been more frequent since [starts wait longer](a-fade-late-in-a-loss.md): 14 of the next 7,200 runs. It is open.

**How it showed.** Beside a dead relay, starts had waited for over 40 s. Then utility fell to between 0 and 94% of the optimum, and 0.8 to 1.3 s later a waiting start had its `ok`.

**Cause.** Running streams must give up upper layers before a start can be admitted, or the group would pass 95%. The audit counts the new stream only from its `ok`.
A start that is answered in time ends the steady state when it is asked. One that has waited for over 30 s does not, so the same second counts against the 5%.

**Why it is not fixed.** The cut must come before the `ok`. So this ends only with [the wait](silent-neighbours.md), which keeps starts from being squeezed in. We did not excuse it in the audit.

**Test.** `test_utility_does_not_dip_in_the_second_before_a_late_start_is_admitted`, in `tests/lab/chaos/test_past_failures.py`, is an expected failure.
