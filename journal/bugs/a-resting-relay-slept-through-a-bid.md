# A resting relay slept through a neighbour's first bid

**Found by** a full run of the tests. The first stream on a channel full of downloads lost 119 base packets in its first 0.16 s. That recurred in 2 of 30 quiet runs, and 1 of 30 noisy ones lost 13.

**Cause.** A start waits 1 s for the fences around it. In a trace of about 70 starts, the resting neighbour raised its fence after 0.12 to 1.19 s, at its next regular look. `needs_ticks` looked for bids in the neighbours of the last survey, so a new bid woke nobody.

**Fix.** It reads the present neighbours. In 32 traced starts, the fence then stood within 0.24 s.

**Tried and undone.** Waking on any change in the time of the latest news left the delays at 0.13 to 1.05 s.

**Test.** `test_the_first_stream_on_a_channel_that_downloads_have_filled_loses_no_base_packet`, which is unchanged. It shows the bug only in some runs.
