# The cap of an ended stream was lost beside a dead replica

**Found by** a tester of the clients, on real processes.

**How it showed.** After a clean shutdown of the origin and a power cut, a household with a cap of 1,000 kbps got 3,600.

**Cause.** The origin held only households whose streams the relay named as in doubt, and it names only live ones.

**Fix.** Until it has had a whole listing, the origin holds every household that may have been watching. A stream that cannot be read after its end counts as in doubt too.

**Test.** `test_after_a_restart_a_household_whose_ended_stream_cannot_be_read_waits_and_then_gets_its_base_layer`.
