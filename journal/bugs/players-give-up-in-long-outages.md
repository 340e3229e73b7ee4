# Some players give up in long outages (open)

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** Shaka Player gives up a film after 10 to 20 s, hls.js a live channel after 30 s, and GStreamer sometimes after 30 s. They do the
same with nginx.

**Cause.** Their default timeouts and counts of retries. No answer of a server changes those.

**Fix.** It is not fixed. [Sending a byte every 3 s](../serving-any-player.md) was tried, and failed: Shaka counts only 16 kB as progress, and that much
may not go without a grant. When the path is dead, nothing reaches the player at all. The origin's own page restarts hls.js, and Shaka has a setting
that carries it through.

**Cost.** None.

**Tests.** `test_shaka_player_with_its_defaults_waits_through_a_long_outage` in `tests/video/test_page.py` is expected to fail. `make players` shows
the others.
