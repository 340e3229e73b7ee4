# A stream that was preempted long ago keeps a seat on the route that it leaves

**Found by** a tester of the fix for [a detour with no room](a-detour-cost-a-stream-its-seats.md), which caused it.

**How it shows.** A stream has been preempted for 16 s when routing moves it to another route with no room. A start on an empty link of the old route is refused as `full`.

**The cause.** The home kept the old path of a preempted stream for 10.5 s from the change of route, however long ago the stream had run.

**The fix.** Once the stream has a new route, the home keeps the old path only until 10.5 s after it last ran.
That alone left the same refusal beyond a break, where the home's news cannot reach. So a path that is opened after that time says so (`Terms.lapsed`), and guards that see it give up the old seats.

**The tests** are the two named `test_a_stream_that_was_preempted_long_ago_...` in `tests/protocol/test_changed_routes.py`.

**What it cost.** A byte in each path's terms. If the stream had run in the 10.5 s before its new path was opened, or no guard there sees that path, a seat beyond a break still lasts for 10.5 s from the break.

**Where no guard sees the new path,** a start was still refused for that seat. The relay there gets the same inputs if the stream has no other route, and then the seat is owed for 10 s from the stall. So it cannot free the seat, but it need not refuse.
An orphan that has promised no layers for 10.5 s now has the standing `UNCERTAIN`, for which starts only wait (`test_a_start_waits_for_that_seat_to_lapse_and_is_not_refused`). The answer comes about 12 s after the break, which on a long path can be over 10 s after the start.
`test_nor_does_it_keep_one_there_if_no_guard_there_sees_its_new_route` wants it sooner, and stays an expected failure.
