# A zero in a capacity file gave the bare figure

**Found by** the survey of `60a44b9`.

**How it showed.** `ridge 0` gave ridge the figure for all other neighbours, which may be far higher than its last.

**The cause.** The reader dropped the line, so ridge seemed not to be listed.

**The fix.** The line is kept, and means that ridge's last figure stands. It costs nothing.

**The test.** `test_a_neighbours_zero_in_the_capacity_file_is_unknown_and_not_the_bare_figure` in `tests/radio/linux/test_capacity.py`.
