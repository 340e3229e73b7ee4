# A household that was not on a stream's route could use its priority

**Found by** `make test`, in one run on a busy machine.

**How it showed.** `test_marks_from_a_relay_that_observes_count_only_for_the_streams_that_come_by_it` failed: all 20 forged packets kept the base layer's mark.

**Cause.** A stream that comes from a relay which is not known to shape has an allowance at the next relay. That allowance was open to every neighbour that does not shape, and not only to the one that the stream comes by.
With two observing relays the test fails in the same way every time. We think that in the first failure the second relay was not yet known to shape, but kept no record that shows it.

**Fix.** An allowance applies only to packets from the previous hop's interface and MAC address. On a tunnel, which has no such addresses, it applies to the interface.

**Test.** The same test, whose cases `ad` have two observers.
