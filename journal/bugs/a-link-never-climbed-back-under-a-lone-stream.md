# A link never climbed back under a lone stream

**Found by** a tester of [the fix for very deep fades](a-fade-under-a-twentieth-preempted-nobody.md).

**How it showed.** After two hiccups of a radio, a link of 20 Mbps stayed at 3.8, and its stream at 2,000 kbps. After a fade to 0.3 Mbps, the stream stayed at its base layer for good.

**The cause.** A capacity rose only while its group was 88% full. A lone stream whose next layer does not fit never fills it. The flaw was old, and the deeper cuts made it easy to reach.

**The fix.** A link under 40% of its figure climbs at any load, from 10 to 30 s after its last cut.

**The cost.** In a lasting fade, the next layer is tried again and again, which can cost base packets. At 0.9 Mbps it was tried six times in 100 s, where it had been three, and none was lost.

**What is left.** Between 40% and the full figure, such a stream can still stay a layer too low.

**The test.** `test_a_link_climbs_back_although_its_streams_present_layer_does_not_fill_it`.

**Undone, and open.** The fix of the deepest fades left a link slow after two hiccups. With the mend of that, a tester saw a link of 1.5 Mbps climb to 9 untested, and admit a start that cost another stream half its base packets.
Both take commoner faults than the first bug, so all three changes are out. `experiments/deepest-fades.patch` has them and their tests. A link should climb only while a layer or a stream is held back, and only as far as that needs.
