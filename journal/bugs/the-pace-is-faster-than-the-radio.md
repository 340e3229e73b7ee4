# A paced interface sends faster than its radio

**Found by** the check from outside.

**How it showed.** In the run `flood-of-marked-packets`, a household sent twice a link's rate. The radio's buffer filled in 20 s. Control datagrams and base packets were then lost in it, and a bystander's stream stalled for up to 6 s at a time.

**The causes.** There were three.

1. The pace was `mbps` plus 6% for headers, rounded up by up to 3% more. A link whose `iperf3` figure is `mbps` carries only 3% more in frames. So the queue formed in the radio, where nothing goes first.
2. HTB gives each class its own rate whatever the pace is, and those rates could add up to more than it.
3. ARP and neighbour discovery were traffic with no grant. On a kernel with no fq_codel they waited behind the flood, or were dropped with it. When Linux checked a neighbour's address again, after about half a minute, it got no answer, and dropped everything for that neighbour.

**What was tried first.** The pace alone was rounded down. The run still lost 598 base packets, and `tests/gate/test_evening.py` failed in three runs of four, so that was undone.
With the first two causes mended, the run still lost over 900 base packets although the radio's buffer stayed empty, which showed the third.

**The fix.** The pace is the link's figure in full frames. It follows every fall, and a rise of over 3%. The rates of other traffic and of small packets shrink to what the streams' reservations leave. At first that counted streams that borrow, which [delayed calls](calls-wait-behind-downloads.md).
ARP and neighbour discovery have their own class, which goes first but stays within the pace. The run then lost no base packet and no routing packet, and nothing stalled.

**The cost.** A paced interface is 3 to 6% slower. In that run other traffic gets 4.4% of the link, and not the promised 5%, so the run still fails. Both promises cannot hold there: the stream's frames take 5,837 kbps, control and routing 61,
and 5% would be 310, on a link that carries 6,171. Base layers come first. Guaranteeing the 5% all the same is the second cause above, which lost base packets. Nor is there another way in general: if those 94% are base layers, they fit, so the brief allows neither refusing them nor dropping their packets.
In the same run, on busy cores, routing packets took just over the 0.02 s that it allows for two hops.

**The tests.** In `tests/radio/linux/test_pace_and_queue.py`: `test_a_paced_interface_sends_no_faster_than_its_radio`, `test_what_a_flood_is_sure_of_fits_beside_a_stream_that_fills_its_link`
and `test_a_neighbours_address_is_resolved_although_other_traffic_has_filled_its_queue`. `test_other_traffic_is_sure_of_5_percent_beside_a_stream_that_fills_its_link` is an expected failure.

**A test that was replaced.** `tests/gate/test_evening.py` wants a late download to get 2,000 kbps once the gate is dead. By then the other streams' grants climb to 18,950 kbps, of a trunk that carries about 20,280 of TCP's payload.
So it could pass only before they had climbed, or by overdriving the trunk, and with the fix that download got about 450. It now first caps the gate's four streams at 2,000 kbps. Its limit is unchanged, and they still borrow.

**Since 2.0** apps keep their whole grants, and a dead gate loses its streams. See [a gate that fails open](../a-gate-that-fails-open.md).
