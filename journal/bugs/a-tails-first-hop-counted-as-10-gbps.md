# A tail's first hop counted as 10 Gbps although it had a figure

**Found by** a tester of the operator's tools, in two ways.

**How it showed.** Five starts on a new tail of 2 Mbps were admitted together, and then preempted. And once the relay of a neighbour with the line `ridge 3` had stopped, streams across its router took 533% of the link.

**The causes.** A plain link was offered to streams in the survey that first named its router, before the next measurement. And a router is named by its address, which the capacity file does not use.

**The fix.** A start waits until a measurement has looked for the router. An interface remembers which relay had each address, and reads that relay's line.

**The cost.** The first start on a plain link waits for one more measurement.

**What is left.** That memory is not saved. Taking the line of any absent relay was rejected, since a dead slow neighbour would then slow a router that never had a figure.

**The test.** `test_a_tail_through_a_stopped_relays_router_has_that_relays_figure_and_waits_for_it`.
A test on real relays missed the window of 50 ms even without the fix, and was dropped. The tester's script went from 6 tails of 8 to none.
