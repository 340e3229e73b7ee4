# A neighbour with a faulty line in a capacity file got the bare figure

**Found by** a tester of routers. With the lines `40` and `farm no signal`, a link of 2 Mbps was granted 4. So it was with `farm: 2`, `farm ~2` and a no-break space.

**Cause.** The relay guessed where the name of a faulty line ended, and a wrong guess left the real neighbour with no line.

**Fix.** It no longer guesses. A faulty line makes the figure unknown for every name that it begins with, unless that name has a good line. A name that ends in a separator makes its line faulty, and any white space is a space.

**Test.** `tests/radio/linux/test_capacity_file.py`.
