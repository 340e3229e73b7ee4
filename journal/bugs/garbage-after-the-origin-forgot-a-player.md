# A film became garbage once the origin had lost track of its player

**Found by** a tester of the clients and connectors.

**How it showed.** ffmpeg played another packager's DASH film through an origin in front of nginx. After the origin's restart, 650 of 1,000 frames were wrong, and every answer was a 200.
With no fault, the same happened when a second player in the house opened another film of the same folder.

**Cause.** Such a player asks for the lowest rendition's files, and gets higher ones with the decoder's parameters put in. The URLs named no title, so the origin guessed it from what that screen had opened last.
When the guess failed, the lowest rendition's file went out as it was, with no parameters, and the decoder went on with those of the higher one. A film's manifest is never fetched again, so it never healed.

**Fix.** The manifest with one track now names its title in each segment's URL, so no guess is needed. The name counts only if that title lists the file.
Under a URL with no such name, another rendition is sent only if the file has its own parameters, so that it is right whenever it goes out as it is.

**Cost.** A player that opens one rendition's playlist directly keeps that rendition if its segments lack the parameters, as it would from any server. Finding that out costs a read of 32 kB for each such segment.

**Test.** `test_every_frame_is_as_it_was_encoded_although_the_origin_loses_track_of_the_player` in `tests/video/test_layouts.py`.
