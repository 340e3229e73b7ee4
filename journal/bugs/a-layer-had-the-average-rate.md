# A layer had its film's average rate

**Found by** a tester of the clients and connectors.

**How it showed.** A talk had 20 s of footage and 80 s of a slide. On an idle mesh its viewer froze for 35 s during the footage. Its base layer was 200 kbps, where the lowest rendition ran at 348.

**Cause.** The ladder and the manifests had each rendition's average rate, which ffmpeg writes for a stream that it copies. The encoder may run at the layer's full rate throughout.

**Fix.** The packager measures the busiest three segments in a row, and states that rate, up to the one that the encoder was given.

**Cost.** Such a title reserves more. The origin still gives back what a player leaves unused.

**Test.** `test_a_layer_carries_the_busy_stretch_of_a_film_that_is_mostly_still` in `tests/video/test_encode.py`.
