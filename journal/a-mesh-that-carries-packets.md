# A mesh that carries packets

**The problem.** Nothing had ever carried TCP, a real player and a call through real relays on a real MAC. [docs/packets.md](../docs/packets.md) describes what
now does, and has its results. [a-gate-for-households.md](a-gate-for-households.md) has what it changed in the product.

**Our own loop, and not ns-3's TapBridge.** The program reads tap descriptors that it inherits, and runs the simulator up to the wall clock between reads. So the radios are
the very ones of `--air wifi`, the namespaces need no names, and how late it is can be read off at every step. Eight radios took about 55% of a core.

**The rival was given every help.** Its shares lend what they leave, its queues are short, small packets go first, and its call gets the voice queue. Its total was
tuned on the evening itself, one run each. Its classes have no burst, which airfare's do.

| total, Mbps | VMAF, mean | worst player | call's p99, ms | downloads, Mbps |
| --- | --- | --- | --- | --- |
| 8 (ns-3 fell behind) | 49.4 | 48.9 | 546 | 6.0 |
| 10 | 56.0 | 51.4 | 37 | 7.2 |
| **12** | 58.6 | 48.9 | 70 | 8.3 |
| 14 | 57.0 | 48.9 | 56 | 9.6 |
| 16 | 57.2 | 48.9 | 82 | 10.5 |

Airfare's light share was tuned on the same evening, and so was the choice of RTS/CTS for all rows. The reported runs have other seeds, but for the last.

**We expected to win, and did not.** All traffic crosses the gateway's own group, so one well-chosen total is nearly all there is to know, and equal shaping at anything from 10 to
16 Mbps rode out the fade on the players' buffers. The film's renditions are a factor of two apart, so most differences in rate buy no picture. And the gate's curve
values a download as it does a film. What airfare should be better at, it was not asked here: several gateways, traffic between villages, a fade that outlasts a buffer.
Those are not measured.

**What went wrong on the way.**
- babeld took the taps for wires, and dropped routes when hellos were lost: 45% of the call's packets had none. It is now told that they are wireless.
- With a fixed capacity, before relays learned it, the first run froze players for 236 s and lost a third of the call.
- GStreamer's DASH player, run without a decoder, gave us no picture size, and in one run showed nothing for 25 s. Shaka in Chromium costs more, and reports what a viewer sees.
- Shaka sat a whole rendition under its grant, since a round trip of 0.2 s ate the headroom. The shaper now allows a burst, and the origin's pacer gives credit for the round trip.
- ns-3 falls behind when its cores are shared, most of all in airfare's row, which runs 17 more processes. We did not lower the radios' rates.
