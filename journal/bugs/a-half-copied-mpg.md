# A half-copied `.mpg` file was published as a shorter film

**Found by** the survey of `987dcbae` (K62). **Cause.** The format states no length, and a copy stops between two of its packets.

**Fix.** The last pictures are decoded, and a complaint refuses the file. That caught 36 cuts of 36, in MPEG-1 and in a DVD's format, and neither whole file.

**Not for MPEG-TS.** The same check caught 6 cuts of 36. Also, a recorder of television stops between any two packets, so its whole recording has the bytes of such a copy. A copy in blocks of 4 kB ends between two packets once in 47, and is refused otherwise.

**Test.** `test_a_half_copied_mpg_is_noticed`.
