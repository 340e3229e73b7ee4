# The pace outruns the radio (open)

**How it shows.** Behind a bridged radio with `learn = false`, a household's flood fills the radio's buffer in about 20 s. Control datagrams and base packets are lost there, and a bystander's stream stalls again and again.

**The cause.** The pace is the link's figure plus 6% for headers, rounded up by up to 3% more. So the queue forms in the radio, which knows no priorities.

**What was tried.** The pace was rounded down, with only 3% for headers. That passed the test below, but the run `flood-of-marked-packets` of `make outside` still lost 598 base packets, beside a stream that had 94% of the link.
The likely reason is that HTB gives each class its own rate whatever the pace is, so that stream and the 5% for other traffic still exceed the radio's rate. The trial also made `tests/gate/test_evening.py` fail in three runs of four, so it was undone.

**The test.** `test_a_paced_interface_sends_no_faster_than_its_radio` in `tests/radio/linux/test_pace_and_queue.py` is expected to fail.
