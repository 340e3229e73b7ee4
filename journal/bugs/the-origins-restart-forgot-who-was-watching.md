# The origin's restart forgot who was watching

**Found by** a tester of the origin. A refused household took the place of one that was watching, a waiting screen that of the one that played, and in front of a server every screen got the first one's base layer.

**Cause.** The origin rebuilt what it knew from the relay's listing. That shows neither screens, nor whether a stopped stream had air.

**Fix.** The origin saves those, and each screen's ladders, in one small table on disk. It replaces the marker files of viewers who left, and the table of ladders in memory. New viewers wait until those who had air are back, for 15 s at most, and those keep their ranks.

**Cost.** That wait, after a restart with viewers. One write with no sync whenever a household's screens change.

**Tries.** At first a stream that had just replaced another had no entry for a quarter of a second. It now inherits one.

**What a tester of the fix found.** Two titles with the same rates became one screen, so each entry now names its title. Unmanaged viewers waited like newcomers, so that is saved too. A film's variant that was opened by itself got the ladder of an earlier viewing, so only live playlists do now.

**Test.** `tests/video/test_kept_places.py`.
