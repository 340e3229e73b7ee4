# The origin changed codec in the middle of a transport stream

**Found by** a tester of the clients and connectors.

**How it showed.** With AAC in the low rendition and AC-3 in the high one, ffmpeg lost the sound after 6 s, even on the ordinary URL. With H.264 and HEVC it lost the picture. The server-chosen URL answered 200, and not 501.
A variant with only sound was taken for the lowest rendition if no variant stated its `RESOLUTION`, so there was no picture at all.

**Cause.** The origin compared renditions by their MP4 headers, and MPEG-TS has none.

**Fix.** It compares the codecs that the manifest states, or else the program maps of two segments. A variant whose codecs are all for sound is no rendition.

**Cost.** Without `CODECS`, each segment costs the server two more reads of 32 kB. The manifest is believed where it speaks, because reading a segment makes a server such as Jellyfin begin to transcode.

**Tests.** `test_transport_streams_with_other_codecs_do_not_stand_in_for_each_other` in `tests/video/test_layouts.py`, and the one after it.
