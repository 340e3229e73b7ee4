# A live segment that was not listed yet was garbled

**Found by** a tester of the clients and connectors.

**How it showed.** ffmpeg watched another packager's live DASH with no timeline. At the newest segments, 44 to 94 frames were wrong.

**Cause.** The origin leaves the newest segment out of its list, and sent an unlisted file as it was. So it came [without the decoder's parameters](garbage-after-the-origin-forgot-a-player.md), after a higher rendition.

**Fix.** If its URL names its title, and its name fits a rendition's template, it gets that rendition's parameters. That also covers a segment that has left the window.

**Cost.** Such a segment always goes whole.

**Test.** `test_a_live_segment_that_is_not_listed_yet_is_decoded_rightly_after_a_higher_one` in `tests/video/test_layouts.py`.
