# The packager took the wrong track

**Found by** a tester of the origin. It exited with 0 after encoding a cover, an empty sound, another programme's sound, or a camera's file with holes.

**Cause.** It took the first picture and the first default sound. It looked for no holes beside raw sound, whose silence is zeros.

**Fix.** It prefers tracks with packets, in the picture's programme. In a MOV file with raw sound, a compressed picture that begins with zeros is a hole. So is a run of zeros in an MXF file that has fewer pictures than it states.

**Test.** `tests/video/test_encode.py`.
