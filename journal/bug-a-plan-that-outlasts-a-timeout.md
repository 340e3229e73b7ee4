# A plan that takes over 1.05 s restarts its relay again and again

**How it shows.** A relay whose plans take 1.2 s starts afresh 11 times in 30 s, and its streams stall each time.

**Cause.** The arithmetic of one plan is one step, in which no heartbeat is sent. The relay takes that for a pause, as its neighbours do.

**Not fixed.** Keeping the longest turns through the restart was tried, and does not end the loop. Not starting afresh would not help the streams, since the neighbours give up in any case.
A fix must cut the plan into slices, over tables that may change in between, or stop admitting streams as plans grow long. Neither was built.

**Test.** The last in `tests/protocol/test_slow_relays.py`, which is expected to fail.
