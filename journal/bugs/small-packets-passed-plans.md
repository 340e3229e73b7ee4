# Small packets passed plans

**Found by** a tester of the gate, with real packets, and by a tester of the stated limits.

**How it showed.** With no gate, a plan of 3 Mbps got 6 in small datagrams. With a gate, small pings sent 8 Mbps on an upward plan of 1.

**Cause.** Only a large packet had a household placed. And all small upward ICMP passed as the answers to probes.

**Fix.** A household that has no place is policed. Upward ICMP passes only on the way to this machine's own or link-local addresses.

**Test.** `gate/test_policing.py`, the first test and that of small pings.
