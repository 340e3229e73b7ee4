# A restarted gate stopped its old streams one at a time

**Found by** a tester, with real relays 150 ms apart.

**How it showed.** A gate with 100 busy households was killed and started again. Its last old stream stopped after 36 s, and each household had two streams meanwhile.

**Cause.** The gate waited for each stop's commit before it asked for the next.

**Fix.** It hands them all to the client, which sends up to 256 at a time and repeats those that fail. The same case takes 1.6 s.

**Test.** `test_a_gate_that_restarts_stops_a_hundred_old_streams_at_once` in `tests/gate/test_gate.py`.
