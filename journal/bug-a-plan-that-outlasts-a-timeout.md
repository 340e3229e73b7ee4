# A plan that takes over 1.05 s restarts its relay again and again

**How it shows.** A relay whose plans take 1.2 s starts afresh 11 times in 30 s, and its streams stall each time.

**Cause.** The arithmetic of one plan is one step, in which no heartbeat is sent. The relay takes that for a pause, as its neighbours do.

**Not fixed.** Keeping the longest turns through the restart was tried, and does not end the loop. Not starting afresh would not help the streams, since the neighbours give up in any case.
A fix must cut the plan into slices, over tables that may change in between, or stop admitting streams as plans grow long. Neither was built.
A second reader let the relay carry on after steps of up to 2.5 s. That ends the loop, but all 40 streams still stall. With neighbours that also wait 1.2 s longer for a relay that is behind, there were 80 stalls,
and that wait would put a real stall beyond 3 s. Neither was kept.

**Test.** The last in `tests/protocol/test_slow_relays.py`, which is expected to fail.
