# A villager took all of the village's channels by reloading playlists

**Found by** a tester of the fix that bounds a household's channels.

**How it showed.** One household reloaded twelve channels' playlists, and fetched no video. A neighbour could open no channel for 25 s, and another waited 15 s for a segment.

**Cause.** The village fetched a channel's playlists before it asked whether this household might have that channel. The town gave each a share of the village's stream.

**Fix.** It asks first. Only the short inquiry, whether a name is a channel, comes before that.

**Test.** `test_a_village_fetches_no_manifest_of_a_channel_that_it_sends_to_the_town`, in `tests/video/test_villagers.py`.
