# A sudden fade on 802.11 costs base packets

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**This is not mended.** Two tests in `tests/lab/wifi/test_world.py` show it as expected failures, in a few seconds each.

**How it shows.** A link on ns-3's 802.11n falls from 59 Mbps to a tenth of that, under a stream of 30 Mbps whose base layer of 3 Mbps still fits.

| radio | base packets lost | the sender is at its base layer after |
| --- | --- | --- |
| the relay's own | 25 of the first second's 282, and none later | under 1 s |
| behind a bridge | 75 of the first second's 283, and none later | about 4 s |

**The cause.** The packets that are already in the radio's queue are lost or late before any reading shows the fade, so no relay can save those. A bridged radio reports nothing, so its capacity is learned from probes, in steps.

**What was tried.** Nothing new. [Lending airtime](../lending-airtime.md) tells of a steadier demotion, which removed the loss in one chain, and why it was not adopted. The losses of up to 10 s in whole evenings (`docs/mixed-meshes.md#wi-fi` at `938e6bbb`) have no quick test.
