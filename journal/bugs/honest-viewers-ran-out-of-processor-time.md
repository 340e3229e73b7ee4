# Honest viewers ran out of processor time

**Found by** a second reader of the fix for [one address that stalled every viewer](one-address-stalls-the-origin.md).

**How it showed.** Three screens of one home watched a DASH channel with no timeline and a window of an hour, through real relays. Each got 21 of 40 segments
in time, against 39 before [households had a budget](one-address-stalls-the-origin.md).

**Cause.** Such a channel's playlist follows the clock, so it was worked out again each time that it was looked at, some ten times for each request.

**Fix.** It is worked out once for each position of the window. The screens get 40 of 40.

**A long HLS window** was read whole for each new segment, and whoever asked first paid. From some four hours on that was more than a lone viewer's
share: with six hours of HLS a simple player got 27 of 40 segments, and 31 with no budget. Charging only a quarter for work on live manifests gave it 32. But a household
that asked for three such channels then took a whole core, and a bystander fell from 40 to 35, so that was taken out again. Now only a playlist's new lines are parsed (`hls.read_again`),
and a window of two days is charged 0.02 s for each segment where it was charged seconds. A playlist of byte ranges is still read whole.

**Tests.** `test_a_channel_with_no_timeline_is_listed_once_for_each_segment_however_often_it_is_asked_for` in `tests/video/test_one_household.py`, the test after it, and `tests/video/test_growing_playlists.py`.
