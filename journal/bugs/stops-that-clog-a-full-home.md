# At a full home, stops of streams that never ran held up the rest

**Found by** a second reader of the fixes for [forgotten stops](stops-forgotten-early.md) and [streams that were closed at once](streams-closed-at-once-are-not-stopped.md).

**How it showed.** A home that remembers 8,192 streams tells starts to ask again. `send` gives up after 30 s and stops its stream, in case it was admitted, and that stop needs room too. Behind 256 such stops, the same client could not stop a running stream
for up to ten minutes. And whenever the home had room again, those stops took it before any start could, each for another ten minutes.

**The cause.** A stop kept one of the library's 256 turns through all its retries. It is retried for twenty times as long as a start, so the stops that wait outnumber the starts.

**The fix.** A turn lasts for one attempt. A home keeps the last quarter of its room for starts.

**The cost.** The stop of an unknown name waits from 6,144 records on, and not from 8,192. The stop of a stream that the home knows never waits for room.

**The tests.** `test_a_stream_is_stopped_while_a_full_home_puts_off_the_stops_of_hundreds_that_never_ran`, and `test_the_stops_of_starts_that_were_given_up_do_not_take_all_the_room`.

**A second cause.** A new stop waited for one retry of every stop that had been put off. Against a fake home, a third reader measured 1.7 s behind 2,000, and 33 s behind 34,000, which a gate with 2,000 households could reach in ten minutes at a full home.
Now only 256 retries at a time may queue for a turn. The test is `test_a_new_stop_does_not_wait_for_a_retry_of_every_stop_that_a_full_home_has_put_off`.
