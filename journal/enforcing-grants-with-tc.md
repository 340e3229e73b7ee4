# Enforcing grants with tc

**The problem.** A grant must bind a sender that ignores it, and a relay must be able to drop a stream's upper layers within
the 0.3 s or so that the budget for a cut leaves, without ever dropping a base packet. Our test kernel has HTB, u32 and FIFOs;
it has no flower, no policer and no drop action.

**Talking to the kernel.** We expected to use pyroute2 throughout. Importing it (0.9.8) took a process that had the daemon's
other libraries from 41.7 to 50.6 MB, which is the whole allowance. Its blocking API refuses to run inside an event loop, and
uvloop refuses its netlink socket. So routes and nl80211 go through 80 lines of our own, and queues through the `tc` command,
whose lines an operator can read and try. pyroute2 stays in the tests, as an independent writer of nl80211 messages.

| streams at a home | build all rules | one thin, median of 50 | slowest |
| --- | --- | --- | --- |
| 1 | 10 ms | 2.2 ms | 3.2 ms |
| 250 | 31 ms | 2.4 ms | 3.3 ms |
| 700 | 106 ms | 2.6 ms | 4.1 ms |

**The rules.** Rejected on paper:
- *A rate limit alone.* It drops base packets in proportion with the rest.
- *A filter for each stream and dropped layer.* A change takes several steps, and 700 streams would pass u32's 4,095 filters.
- *nftables for the drops.* A second tool, and a second set of rules to reconcile.

Instead, ten shared tables each drop the marks from one layer up, into a queue of length 0. A stream has one filter, which
links to one of them, and replacing it is atomic: 40 changes under traffic lost no base packet. A relay on the way only
thins and never shapes, since shaping could drop a base packet.

HTB's priorities mean nothing while the queue is in a bridged radio, so an interface with a stated capacity is paced at it.
That slows other traffic too if the figure is low, which is why it can be turned off, and is never done on a guess.

**Does it matter?** The namespace test, with the rules and with `observe_only`. A link falls from 10 to 4 Mbps under an
obedient sender and a deaf one, which sends all its layers; elsewhere a greedy one marks 4 Mbps as base.

| | enforcing | observing |
| --- | --- | --- |
| greedy, granted 1,000 kbps | 1,027 | 4,013 |
| obedient, granted 1,000 kbps after the fall | 998 | 802 |
| its base packets lost | 0 of about 370, in each of 8 runs | 33 of 371 |

Cuts reached the senders 0.03 to 0.11 s after the fall. veth has no delay, so this says nothing of the 2 s at 150 ms a hop;
and the home's rule follows so quickly that thinning on the way is shown only by its own test.

**What went wrong.**
- The first version watched the fade for 3 s, by our arithmetic too short to overflow the radio's buffer with no rules at
  all. It now watches for 7 s, and fails under `observe_only`, as the table shows.
- The enforcer's tests passed on asyncio, and real relays died within seconds. Under uvloop, writing to the input of a `tc`
  that has already exited raises RuntimeError. `tc` now runs from a thread, and the tests run on uvloop.
- In 3 of the first 30 or so runs, streams stayed stalled although the kernel had babeld's new route at every hop. The
  simulator had just found the same symptom: a hop with no route reported its change without a path, and the report was
  ignored. With that mended, the unchanged test passed 40 times in 40.
- A third of the runs took half a minute longer. babeld had learned the detour first, and is slow to leave a route that
  works. The test now starts the detour's babeld last.
- Wires were asked for their Wi-Fi channel ten times a second. Where nl80211 is not loaded, each such question makes the
  kernel try to load it. Found by reading, not by measuring; it is now every 30 s.

**Not tried.** A real radio; a kernel with fq_codel, which other traffic gets back where there is one; the cost of a long
chain of u32 filters on a small board; the unit under systemd itself. A relay did run as `nobody` with only CAP_NET_ADMIN,
and under strace made no call outside the unit's filter.
