# A brief block in a firewall's set cost half a minute

**Found by** a tester of [the fix for firewalls](a-firewall-dropped-an-active-stream.md).

**How it showed.** A viewer's address was in a set of blocked ones for 4 s. Its stream stayed stalled for 28 s more.

**The cause.** A change of a set's elements is no news of rules, and the stream was tried again only every 30 s.

**The fix.** It is also tried 6, 13 and 20 s after it is first dropped.

**The cost.** Each try that fails makes the stream `active` for about 1.5 s. For that reason the tries do not stay so frequent, and a longer block can still end 30 s late.

**The test.** `test_a_stream_that_has_just_been_dropped_is_tried_again_within_seconds`.
