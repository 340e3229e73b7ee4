# One home's slow radio limited a neighbour that answers no ping

**Found by** a tester of the gate, with real packets.

**How it showed.** With no stated link, a plan of 30 Mbps got 4.7 of an idle 100.

**Cause.** The slow home was the only witness, since idle households were asked only on stated links.

**Fix.** Idle households are also asked wherever fewer than two busy ones answer and another busy one does not. If no other household answers at all, the two cases still cannot be told apart.

**Test.** `gate/test_tree.py::test_on_no_stated_link_one_homes_slow_radio_does_not_slow_a_neighbour_that_answers_no_probe`.
