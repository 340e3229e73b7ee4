# A restarted gate undid an operator's stop

**Found by** the fixer of the gate's caps, by reading.

**How it showed.** An operator stopped a household's stream, and was told `ok`. After the gate restarted, the household had a new stream within 5 s, although it had never been quiet.

**The cause.** Only the gate's memory had the stop. A gate also started streams before it had first listed the old ones, so a new stream could run without its cap until then.

**The fix.** A gate starts nothing until its relay has listed the earlier streams. It takes over each operator's stop after which the household has had no stream. The order comes from `ended_s`, and from no wall clock.
The gate of 2.0.0 gave no asker, so in a store of that version its own stops look like an operator's. New names have a longer suffix, and only their stops are taken over.

**The cost.** A household that was quiet just before the restart, and draws within 15 s after it, has a fair share and no stream until it is quiet again.

**What was left.** A stop that was [over ten minutes old](a-gate-forgot-an-old-stop.md).

**The tests.** `test_an_operators_stop_outlasts_a_restart_of_the_gate` and `test_after_a_restart_of_a_real_gate_and_its_relay_only_a_stopped_household_has_no_stream` in `tests/gate/test_orders.py`.
