# A restarted gate forgot a stop that was over ten minutes old

**Found by** the fixer of stops across a gate's restart, by reading.

**How it showed.** An operator stopped a household's stream, and the household kept drawing. A gate that restarted over ten minutes later gave it a stream again.

**The cause.** A new gate read the stops from its relay, which remembers them for ten minutes. A stop stands until its household has been quiet, however long that takes.

**The fix.** The gate saves the stopped households in a file in the relay's data directory. While the gate is dead, the relay adds the stops that the gate may have missed.
Renewing the stop in the ledger was rejected: it takes a start and a stop every few minutes, and still ends when the gate is down for ten.

**The cost.** The gate's service may write to the data directory. A household that was stopped when its gate went down, and draws within 15 s of its return, has a fair share and no stream until it is quiet.
The file has no replica, so a gateway that loses its disk recovers only the stops that its ledger has. Its households have been cut off meanwhile, and so quiet.

**The tests.** `test_a_stop_outlasts_restarts_of_the_gate_after_its_relay_has_forgotten_it` and the two after it, in `tests/gate/test_orders.py`.
