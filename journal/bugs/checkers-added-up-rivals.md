# The checkers excuse too much around a reroute

**Found by** a tester of the protocol on real processes, whose six failing scenes were all judged as kept.

**How it shows.** A start that fitted was refused, a start took a stalled stream's air, and moving streams stalled. Neither `tests/outside` nor the audit said so.

**The cause.** To excuse a refusal or a preemption, both added up every rival of the last 6 s, on every route that it may have had, as if all had been there at once.
Both took a stream to have no seat once its route had changed. `tests/outside` also counted no seat on a link that was down, and nothing checked that a stream moves without a stall.

**The fix.** Both take the peak load over time, with each stream on its most costly route. A seat outlasts a reroute on the links up to the break. `tests/outside` counts seats on links that are down, and has a new check, `moves`.

**What is still excused.** A rival whose route was lately broken counts for the whole span, since it may have left seats behind. After a reroute, seats beyond the break are not checked: a relay that restarts can only follow the new route.
`moves` judges only moves after a repair, with no other recent fault, in which every base layer fits on both routes. The audit has no such check, and its excuse for a late start beside a silent relay still adds up all rivals.

**The tests.** Each of the six runs in `tests/outside/reroutes.py` is reported at `640f750`. `test_doctored_records.py` has five new lies, and `tests/lab/audit/test_admission.py` three new tests.
