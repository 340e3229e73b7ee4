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

## The second fix: measure the link with trains

The first fix guessed from patterns of silence. The second measures. Six probes of full size leave together, and the last two gaps between their arrivals give the link's speed, if they are even.
A train follows each silence, and leaves every 5 s while a link falls or is about to climb. Two slow trains in a row lower the capacity to what they show, and it climbs no further until two have been faster.
A hiccup teaches nothing, since the train after it is fast. Trains preempt a base layer only if small probes have waited 0.2 s too, and heavy loss from a queue may now take a link down to 64 kbps.

Each row is one run on real relays, of a link of 20 Mbps under one stream of 500 to 4,000 kbps.

| fade, queue | with witnesses alone | with trains too |
| --- | --- | --- |
| 0.4 Mbps, 60 kB | stalled and resumed 17 times in 60 s | preempted after 5 to 10 s, and not tried until the fade's end |
| 0.3 Mbps, 15 kB | preempted after 15 s | after 6 to 12 s, and 17 s once cuts waited for throttles |
| 0.4 Mbps, 2 MB | | stalled for 14 s, then preempted |
| 1.5 Mbps, 60 kB | learned as 1,821 kbps | as 1,434 to 1,541 |

The stream resumes 5 to 13 s after the fade. The scripts of the two hiccups and of the weak link pass.

**Cost.** 14 kbps on a link that holds a layer back.

**Left.** A shaper whose burst holds a whole train hides the fade, and the stream is then tried about once a minute. At 100 kbps the stream stalls before a receipt shows the queue. Both are expected failures in `tests/radio/capacity/test_bridged_fades.py`, which has the passing tests too.

On ns-3, village 1 with bridged radios and a fade lost 8.4 and 8.8% of its base packets before, and 7.8 to 8.3% with an early form of this fix (two and three seeds). Its utility was 2.14 and 2.58, and then 1.99 to 2.34.
