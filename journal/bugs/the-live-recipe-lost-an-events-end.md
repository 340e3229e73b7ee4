# The recipe for going live lost an event's last seconds

**Found by** a tester of the origin, at `7ae0cc0f`. mpv ended at 36 s of 40.

**Cause.** `-remove_at_exit` deleted the segments before players had them.

**Fix.** The recipe waits for 20 s before it deletes them.

**Test.** None in CI. The tester's control, which keeps the files, plays to 39.9 s.
