# A fade to under a twentieth preempted nobody

**Found by** a tester of the gate's fixes.

**How it showed.** A bridged link with `mbps = 20` faded to 0.4 Mbps. A stream with a base layer of 500 kbps stayed `active`, and lost 25 to 47% of its base packets.

**The causes.** There were three. Mending only the first left the tester's script as it was.

1. No link was learned as under 5% of its figure.
2. Small probes still fit in a queue that is full in bytes, so the link never seemed to lose anything.
3. The queue filled so fast that control datagrams were late, and the stream stalled. The probes that were out were then forgotten, and their lesson undone as a false alarm. In one run the stream resumed at 4,000 kbps and stalled again 15 times in 55 s.

**The fix.** While running base layers go on losing packets, the link may fall to 65% of their rate, but not under 64 kbps. A queue that stays full for 5 s counts as loss.
A late receipt for a forgotten probe still shows whether it really waited. The second such overflow in 20 s takes the link to 40% of what it was sending. The first does not, since a radio's brief outage looks the same.

**The result.** The stream stalls twice, and is preempted after 14 s, in 2 runs of 2. At 0.9 Mbps it loses no base packet.

**The cost.** After such a fade, the link waits up to 30 s before it climbs back.

**What is left.** Only sending shows whether the fade has ended. Each try runs the stream below its base layer for about 8 s, so the script still finds lost packets.

**The test.** `tests/radio/capacity/test_deepest_fades.py`.

**Undone, and open.** The fix of the deepest fades left a link slow after two hiccups. With the mend of that, a tester saw a link of 1.5 Mbps climb to 9 untested, and admit a start that cost another stream half its base packets.
Both take commoner faults than the first bug, so all three changes are out. `experiments/deepest-fades.patch` has them and their tests. A link should climb only while a layer or a stream is held back, and only as far as that needs.
