# A lone stream stayed at a low layer after a fade

**Found by** a tester of the gate's fixes. 300 s after a fade to 0.3 Mbps had ended, the viewer had 1,000 kbps of 4,000.

**Cause.** A capacity rose only in a group that was 88% full. Layers double, so a lone stream can fill half of a link and have no room for more.

**Fix.** The guard tells the radio what the load would be with one more layer for each stream that its cap allows one, while the group has a price. A link under its first share climbs while that load does not fit, and so stops once it does.
Trains of probes keep it from climbing into a fade that goes on. Where they cannot tell, a failed try makes the next wait for up to a minute.

**Result.** The top layer is back 11 to 30 s after fades to between 0.3 and 1.5 Mbps.

**Cost.** On a weak link that trains cannot time, each try overloads it for 2 to 5 s, and can cost a few base packets.

**Test.** `test_a_lone_stream_has_its_top_layer_30_s_after_a_fade` and the next two, in `tests/radio/capacity/test_bridged_fades.py`.

**A bug in these fixes.** A tester dipped a link of 50 Mbps to 0.6 for 3 s, under a stream of 1,000 kbps. The cuts were now deep enough to follow that, and since nothing then filled the link, it stayed at 1.2 Mbps and refused starts.
A link that trains or an overflow have taken to under half of its first capacity now returns at once to what two later trains show, if that is at least double. That is at most 22 Mbps. A relapse within a minute makes the next return wait 15 s, and each further one four times as long.
Returning only after trains had proved the fade left dips of 6 to 10 s stuck in the model. So an overflow counts too. The cost is that a shaper whose burst holds a whole train makes a lasting fade seem over, which is now an expected failure.

**Which bug is worse.** That expected failure had passed, and its test was right. A tester then showed the new bug on real relays, so it is a regression, and it is open.
Each time it does more harm than the old one, since it costs base packets where the old one refused starts. The fix stays because the old one took only a short dip on any bridged link, and lasted for good. The new one needs a slow link that also passes six frames at once. How many real radios do that was not measured.

It has since been [fixed](a-shapers-burst-looked-like-the-end-of-a-fade.md).
