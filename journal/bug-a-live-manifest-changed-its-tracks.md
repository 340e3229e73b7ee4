# A live manifest changed its number of tracks

**Found by** a tester of the fixes to the origin.

**How it showed.** One key frame of a live DASH channel's higher rendition came 0.2 s late. From then on ffmpeg decoded garbage: 648 of 1,007 frames. A short failure of the video's server did the same.

**Cause.** At each refresh the origin decided anew whether it could choose renditions for the player, and so whether to list one track or all. ffmpeg does not recover when that number changes.

**Fix.** The first decision holds for as long as the origin knows the viewer. While the cuts differ, a player with one track gets the lowest rendition.

**Cost.** A viewer who joins while the cuts differ keeps all the tracks, and so chooses for itself, until the origin forgets it.

**Still open.** A restarted origin decides anew, and a refresh does not show what the player holds. Deciding only from what never changes would survive a restart, but would hold every such player at the lowest rendition of a channel whose cuts always differ. That was weighed, and not built.

**Test.** `test_a_live_manifest_keeps_its_number_of_tracks_while_an_odd_cut_passes` in `tests/video/test_layouts.py`. Its case with a restart is expected to fail.
