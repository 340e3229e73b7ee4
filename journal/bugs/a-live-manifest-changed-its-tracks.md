# A live manifest changed its number of tracks

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fixes to the origin.

**How it showed.** One key frame of a live DASH channel's higher rendition came 0.2 s late. From then on ffmpeg decoded garbage: 648 of 1,007 frames. A short failure of the video's server did the same.

**Cause.** At each refresh the origin decided anew whether it could choose renditions for the player, and so whether to list one track or all. ffmpeg does not recover when that number changes.

**Fix.** The first decision holds for as long as the origin knows the viewer. While the cuts differ, a player with one track gets the lowest rendition.

**Cost.** A viewer who joins while the cuts differ keeps all the tracks, and so chooses for itself, until the origin forgets it.

**A second fix.** A restarted origin decided anew, since a refresh does not show what the player holds. Now ffmpeg and mpv always get one track of a live DASH channel, however it is cut.
So they keep to the lowest rendition of a channel whose cuts always differ. [A later fix](live-channels-stayed-at-their-lowest.md) gives them all the tracks where the encoding rules out a choice.

**Still open.** The manifest of an event that has ended is that of a film. If the origin restarts just before a player's last refresh, and the recording has an odd cut, that refresh lists all the tracks.
Giving one track for every such film would hold all of them at their lowest rendition, and the two requests are the same.

**Test.** `test_a_live_manifest_keeps_its_number_of_tracks_while_an_odd_cut_passes` in `tests/video/test_layouts.py`. `test_the_last_refresh_of_an_event_keeps_its_number_of_tracks_after_a_restart` is expected to fail.
