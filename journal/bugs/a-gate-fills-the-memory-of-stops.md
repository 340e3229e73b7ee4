# A gate filled its relay's memory of stops

**Found by** a tester of the clients and connectors.

**How it showed.** Behind a gate, 1,000 households each drew one page every 35 s. After five minutes no start at that gateway was answered, whatever its priority, on an empty mesh.

**Cause.** A home remembers 8,192 streams, stopped ones for ten minutes, and then makes starts wait. The gate has a new stream for each spell of drawing, with no bound on their rate.

**Fix.** A gate stops at most 1,000 streams at once and five a second, which is 4,000 in ten minutes. A quiet stream that must wait is capped, and serves its household's next spell.

**Cost.** Under such a load, quiet households keep up to 500 kbps of grant each. If the gate has all of its 2,000 streams, newcomers stay at the light rate until one ends.

**Test.** `test_a_gate_keeps_quiet_streams_rather_than_fill_its_homes_memory_of_stops`, in `tests/gate/test_gate.py`.

**A tester of this fix** filled the table again by restarting a gate with 2,000 streams, which stops them all. The gate now also counts the home's records, and starts nothing beyond 6,500. Its new households then stayed at the light rate
(`test_a_gate_starts_no_stream_while_its_home_is_nearly_full_of_an_earlier_gates_stops`).

Now the gate lets its lease run out while it has no room, as it does on a full disk, so they pass as traffic with no grant (`test_nothing_is_held_to_the_light_rate_while_the_home_has_no_room_for_a_gates_streams`). Their downloads then take airtime as if there were no gate.
They still have no streams, and three promises leave no way round that: a gate that restarts stops its old streams at once, a stop is remembered for ten minutes, and a home's memory is bounded. A stopped name cannot run again, so reusing names saves nothing.
