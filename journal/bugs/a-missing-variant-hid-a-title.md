# One missing variant hid a sampled title

**Found by** a tester of the origin. A title that states only its sound's bitrate answered 404 when one variant's playlist was gone.

**Cause.** The error of one sample ended the reading of the whole title.

**Fix.** A rendition with no segment is left out of the ladder.

**Test.** `tests/video/test_samples.py`.
