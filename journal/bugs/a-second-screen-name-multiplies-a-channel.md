# A second screen name made many channels of one

**Found by** a second reader of the fix for [a frozen village](one-villager-freezes-the-village.md).

**How it showed.** With real relays, a villager asked for `/screen/a/screen/1/news/manifest.mpd`, and so on up to 8. A neighbour's picture fell from the best rendition to the lowest.

**Cause.** The village took the first prefix off, and saw eight titles. The town took the second off, and said of each that it was a channel.

**Fix.** A name that begins as a prefix does is not plain (`names.is_plain`), so a village leaves it to the town.

**Cost.** A channel whose own path begins `/screen/NAME/` or `/to/NAME/` is served from the town.

**Test.** `test_one_villager_cannot_make_many_channels_of_one_with_a_second_screen_name` in `tests/video/test_villagers.py`.
