# Among over 32 streams, a heavy stream never left its base layer

**Found by** a tester of the sharing of airtime, on real relays.

**How it showed.** A stream with a weight of 10 or 30 joined 40 light ones on two or three full links. It kept 0.5 Mbps of the 8 that it was due, and utility stayed at 69% or 29% of the optimum.

**Cause.** The test of whether a layer could ever fit took the light streams' upper layers as fixed. Each zone also charged the heavy stream for the same displaced viewers.

**Fix.** That test counts every other stream at its base layer. A zone counts the crowd's utility less the prices of its other zones.

**Test.** `test_a_heavy_stream_gets_its_large_layer_among_forty_light_ones` in `tests/protocol/test_optimum_among_crowds.py`.
