# Half of a stream that was shut out took room from another

**Found by** a tester of the record of requests, on real processes.

**How it showed.** On hops of 150 ms, one fade left no room for an older stream and enough for a younger one. Both were `preempted`, the younger for 0.9 s. The script still failed once [the stand-in](a-stand-in-preempted-too-soon.md) had been mended.

**The cause.** A relay that changes its steward stamps its flows anew. Until the contact lists the new stamps, each path is in the books in two parts, and the rule judged them apart. One part of the older stream was shut out. The other fitted by itself, and took the room.

**The fix.** The parts of one path are judged together, on all their links. If any is shut out, here or in another zone, none takes room.

**The cost.** None was found.

**The test.** `test_a_stream_that_is_shut_out_while_its_stamps_change_takes_no_room_from_a_smaller_one`, in `tests/protocol/zones/test_deep_fades.py`. The tester's script passes.
