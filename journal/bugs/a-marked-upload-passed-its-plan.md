# An upload that was marked CS1 passed its plan

**Found by** a tester of the gate, with real packets.

**How it showed.** For 2 s in every 32, a plan of 2 Mbps sent 19, a neighbour got nothing, and a call waited 0.8 s. OpenSSH's copies carry such marks.

**Cause.** The gate heard of a new stream up to a second late, so any mark counted as a stream's for a moment.

**Fix.** There is no such grace. An unexpected mark makes the gate ask its relay within 25 ms, at most four times a second. A new stream's first packets wait in the household's queue meanwhile. A mark still counts on the way to any address to which a stream is granted.

**Test.** `gate/test_policing.py::test_a_mark_escapes_a_plan_only_on_the_way_to_a_streams_destination`. `gate/test_gate.py` shows that a new stream loses nothing.
