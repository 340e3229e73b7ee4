# A stream stays late after a cut

**Open.**

**How it showed.** With real `tc`, an obedient sender sent a frame of 216 kB, was cut from 4,000 to 500 kbps, and went on at 500. It lost nothing, but its packets were 3.1 s late after 4 s, and 2.7 s late after 20 s.
With the queue shortened at once, as it used to be, it lost 111 base packets, and was 0.9 and 0.6 s late.

**Cause.** [The queue now keeps its room until it has drained](bug-cut-lost-base-packets-behind-a-key-frame.md). It drains only by what is left of the 6% for headers: 2.5% of the grant with 1,200 bytes over IPv4,
0.8% over IPv6, and nothing with packets under 700 bytes.

**Fix.** None has been tried. The old backlog could leave a little faster than the grant. The longer queue stays, since it costs time and the short one cost base packets. But a receiver with a short buffer may discard what is late.

**Test.** `test_an_obedient_senders_queue_is_short_again_half_a_minute_after_a_cut_behind_a_key_frame` in `tests/radio/linux/test_classes.py` is expected to fail. It models the queue, and passes if that is shortened at once.
