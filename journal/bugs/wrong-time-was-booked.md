# The wrong time was booked

**Found by** a tester of the operator's tools.

**How it showed.** At 19:35, `--at 06:00 --hours 16` booked tomorrow. Across a change of summer time, four hours became three or five.

**The cause.** The command looked back only 12 hours, and added hours to local time.

**The fix.** It also looks back to midnight, and adds the hours to Unix time.

**The test.** `test_a_meeting_begins_when_it_is_meant_to_and_lasts_its_hours_across_summer_time` in `tests/daemon/test_judged_bookings.py`.
