# A live segment changed its number

**Found by** the survey of `60a44b9`.

**How it showed.** HLS that was made from live DASH with `$Time$` names numbered one segment of sound 1818, and then 1798.

**Cause.** The number was its time over the first listed segment's length, and AAC segments vary in length.

**Fix.** Numbers go by the picture's usual length and cuts. The first attempt needed all of the picture's segments to be equal, so one late cut
changed the numbers, and it refused cuts at odd seconds.

**Cost.** A channel whose segments cannot be numbered in order gets 501 as HLS.

**Tests.** The tests of segments that are named by their time in `tests/video/test_right_bytes.py`.
