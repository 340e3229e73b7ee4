# A paced interface sends faster than its radio

**Found by** the check from outside.

**How it showed.** In the run `flood-of-marked-packets`, a household sent twice a link's rate. The radio's buffer filled in 20 s. Control datagrams and base packets were then lost in it, and a bystander's stream stalled for up to 6 s at a time.

**The cause.** The pace is `mbps` plus 6% for headers, rounded up by up to 3% more. A link whose `iperf3` figure is `mbps` carries only 3% more in frames. So the queue forms in the radio, where nothing goes first.

**It is open.**

**The test.** `test_a_paced_interface_sends_no_faster_than_its_radio` is an expected failure.

**What was tried.** The pace was rounded down, with only 3% for headers. That passed the test below, but the run `flood-of-marked-packets` of `make outside` still lost 598 base packets, beside a stream that had 94% of the link.
The likely reason is that HTB gives each class its own rate whatever the pace is, so that stream and the 5% for other traffic still exceed the radio's rate. The trial also made `tests/gate/test_evening.py` fail in three runs of four, so it was undone.
