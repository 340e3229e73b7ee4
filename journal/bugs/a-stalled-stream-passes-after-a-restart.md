# A stalled stream passed after a restart or a power cut

**Found by** a tester of the fixes for real rooftops.

**How it showed.** A home restarted while a neighbour was down. Its stream was stalled and capped at 500 kbps, but the viewer got 4,000 from a sender that ignored its grant.

**The cause.** The list of streams to drop came only from the rules that a crash had left in the kernel.

**The fix.** The relay also gives its enforcer the layered streams on its disk until it has caught up, and those in doubt after that. A home with neither its disk nor its old rules cannot know a stream's packets, so they are traffic with no grant until it has recovered the stream.

**The tests.** `test_a_stalled_stream_is_dropped_while_its_home_catches_up_without_its_old_rules`, and `test_the_packets_of_a_layered_stream_are_dropped_for_as_long_as_it_is_in_doubt`.
