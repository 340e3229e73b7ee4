# One villager could take all of a village's channels

**Found by** a second reader of the fix for [a frozen village](one-villager-freezes-the-village.md).

**How it showed.** A household that watched eight real channels left the neighbours' channel an eighth of the village's stream, or no place at all.

**Cause.** The village took any channel for whoever asked first, and the town gives each an equal share.

**Fix.** Each channel counts against one household that watches it, and a household has two (`origin/sponsors.py`). For a third it is sent to the town, with a mark that keeps the town from sending it back.
There it needs its own stream, as for a film. Counting only the channels on a household's screens would not do: one screen that changes channel every second keeps them all alive at the town. So a channel counts for 25 s after its last request.

**Cost.** A viewer who tries three channels that no neighbour watches within 25 s gets the third from the town, which may have no room. Each of its HLS playlists then takes two more redirects. One household can still cut another channel's share to a third.

**Tests.** `test_one_villager_cannot_take_the_villages_eight_channels_by_watching_eight_real_ones` and the next in `tests/video/test_villagers.py`.
