# A paced interface sends faster than its radio

**How it showed.** In the run `flood-of-marked-packets`, a household sent twice a link's rate. The radio's buffer filled in 20 s. Control datagrams and base packets were then lost in it, and a bystander's stream stalled for up to 6 s at a time.

**The cause.** The pace is `mbps` plus 6% for headers, rounded up by up to 3% more. A link whose `iperf3` figure is `mbps` carries only 3% more in frames. So the queue forms in the radio, where nothing goes first.

**It is open.** No fix has been tried.

**The test.** `test_a_paced_interface_sends_no_faster_than_its_radio` is an expected failure.
