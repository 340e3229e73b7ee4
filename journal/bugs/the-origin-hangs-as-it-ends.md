# The origin hung as it ended

**Found by** the survey of `60a44b9`.

**How it showed.** Now and then it did not end, and stopped none of its streams.

**Cause.** In Python 3.11, `asyncio.wait_for` loses a cancellation that comes in the turn in which its work ends.

**Fix.** The check of the relay uses `asyncio.timeout`.

**Cost.** None.

**Tests.** `test_the_origin_ends_and_stops_its_streams_even_if_its_relay_has_just_answered_a_check` in `tests/video/test_streams.py`.
