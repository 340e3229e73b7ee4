# The origin could forget a stop, or rank a cap by a wrong clock

**Found by** a reviewer of the known issues, and a tester of the clients by reading.

**How it showed.** An origin that lost power just after a stop could serve that household within its 30 s. A clock that went back across a restart let an old cap beat a new one. A viewer could also get video from an early start, before the origin had read its stop.

**Cause.** The record was not synced, and the origin may not have heard of the stop at all. Serials came from the clock alone.

**Fix.** Caps and stops are synced in a thread, before a viewer hears of them. A household whose earlier stream cannot be read waits 30 s, with no early start. The last serial is saved.

**Test.** The tests of syncing, of the clock and of a restart in `tests/video/test_one_cap.py`.

**What the fix broke.** A tester of caps found that a saved cap came back after the origin had been off for a night. I had given it no date, so that no clock could delete it. It is now dropped if the clock says that the origin has been off for eleven minutes. If that clock is wrong, the relay's listing restores the cap. Only a household that has had no stream for ten minutes, since it is served unmanaged, depends on the clock.
