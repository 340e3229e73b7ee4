# A stream stayed late after a cut

**Found by:** not recorded.

**How it showed.** With real `tc`, an obedient sender sent a frame of 216 kB, was cut from 4,000 to 500 kbps, and went on at 500. It lost nothing, but its packets were 3.1 s late after 4 s, and 2.7 s late after 20 s.
With the queue shortened at once, as it used to be, it lost 111 base packets, and was 0.9 and 0.6 s late.

**Cause.** [The queue now keeps its room until it has drained](cut-lost-base-packets-behind-a-key-frame.md). It drains only by what is left of the 6% for headers: 2.5% of the grant with 1,200 bytes over IPv4,
0.8% over IPv6, and nothing with packets under 700 bytes.

**Fix.** The packets in the queue were within the old grant, so the queue may send 6% over the new one until it has drained. That begins at the second check after the cut, which is after 5 to 10 s.
A queue that has dropped packets since the last check gets nothing extra, since its sender is ignoring the cut. After five minutes the help ends and the queue is shortened, so a sender cannot keep it by staying just behind.

**Cost.** For that time the stream takes 6% more air than it has reserved, which comes out of the 5% of a group that is left free. A sender that uses all of its grant leaves no other way, short of dropping base packets.
The lateness is still there for a while: each second of it takes about 12 s to make up.

**Tests.** `tests/radio/linux/test_classes.py`, and `test_a_queue_that_a_cut_left_long_catches_up_unless_its_sender_overflows_it` in `test_enforcer.py` beside it.
