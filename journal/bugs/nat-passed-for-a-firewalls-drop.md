# NAT of a source port passed for a firewall's drop

**Found by** a tester of [the fix for firewalls](a-firewall-dropped-an-active-stream.md).

**How it showed.** A stream that was matched by its source port crossed a port forward. It was stalled for 30 s of every 31, although all of it arrived.

**The cause.** The chain that removes a note came after source NAT, so it looked for another port.

**The fix.** It now comes before source NAT, at the priority 90.

**The cost.** A filter at a later priority is not seen.

**The test.** `test_nat_that_changes_a_streams_source_port_is_no_drop`.
