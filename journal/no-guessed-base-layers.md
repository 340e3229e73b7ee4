# No guessed base layers

The origin booked a base layer that was too low in two cases. A player that resumed at an origin with no memory of it got 500 kbps, whatever its title needed (W49). A player that opened one variant of a channel by itself got the lowest variant's base layer, although it could not fall back on that (W51).

## A variant

A player that resumes and one that opens a variant asked for the same URL, so no rule could be right for both. The origin now adds `airfare-of=TITLE` to the higher variants' URLs in the playlist that it serves.
With that parameter, the origin reads the title again if it must. Without it, the variant is measured like any lone playlist. The guess at whether a ladder had come from a sample is gone.

## A segment

| option | result |
| --- | --- |
| Refuse every file whose title is unknown | Tried. 28 tests failed: plain recordings and clips no longer played, nor did a steered film whose signed manifest had expired. |
| Name the title in every segment's URL | Not tried. It would rewrite every DASH template and media playlist, which unsteered players now get as they are. |
| **Measure the segment, and refuse only one that shows no rate** | Chosen. ffmpeg's DASH, MP4 and TS segments are all booked within 6% of their size over their duration. |

The first six files are measured, and the highest rate counts, since the first may be sound or an initialization segment. That costs one more request to the server for each of them.
The booked base layer is that of the rendition which the player was at, so it can be higher than the title's own until the video is opened again.

## A byte range

A range with no index of its own used to be taken for a seek in a plain file, and booked at 500 kbps. The origin now reads the beginning of that file, which costs one more request.

| the range | booked at |
| --- | --- |
| fragments of MP4 | their frames' durations, by the time scales in the file's header |
| clusters of WebM | their blocks' time stamps |
| either of those, if it cannot be measured; a part of a `.ts` file that is no transport stream, as when it is encrypted | refused |
| anything else | a seek in a plain file, which has no base layer |

Two guesses failed with ffmpeg's own files. Its WebM header states no duration, so the file's average is not known. And with a fragment for each frame, a segment's first index covers only its key frame, which booked far too much. All of a segment's indexes now count.

## Whose segment it is

Two guesses were left. A file that did not look like a segment was taken for a plain file, so an encrypted one got 500 kbps unless it was named `.ts`. And a segment was given to a title by nearness: the screen's title in the same folder, else its last title, else the ladder from before a restart, else the manifest with the most similar name.

The first is now the other way round. A file is plain only if it begins with its own header, or as sound, and anything else that shows no rate is refused.

| option for the second | result |
| --- | --- |
| Name the title in every segment's URL | Not built. Players that began before an upgrade have no such URLs, so a second rule would still be needed. |
| Remember a hash of every listed file | Not built. A film has up to 30,000, and a channel's list changes every few seconds. |
| Remember the manifest's URL, and read it again | Not built. Signed URLs expire, and the origin would keep tokens on its disk. |
| **Remember each series of files** | Chosen. A track's paths differ only in a number, so a title has about ten series. A film's series has the range of its numbers. |

`manifests/series.py` has the rule. It replaced the four guesses, the catalogue's copies of playlists, and the ladder that was read back from the relay.
A file that no known series includes is measured, and so is the first file of each further series, since it may be of another title. That can raise the base layer of a player that climbs while its title is unknown. Too high a base layer can get a viewer refused, but it squeezes nobody.

Wrong guesses:

- The last number of a name is not always the segment's. ffmpeg adds that number to the playlist's name with no separator, so `ep1.m3u8` lists `ep10.ts` and `ep2.m3u8` lists `ep20.ts`. The playlist's name is now kept out of the number.
- A path does not name a title by itself. A review served two films that differed only in `?id=`, and the second was booked as the first. A series now has the parameters that its URLs share, less any that change between readings, and a playlist has those that it takes from its title's URL.
- A channel's series had every number, so `ch1` owned `ch120.ts` of `ch12`. It now reaches one window's length beyond what was last listed.
- `$Time$` can be negative: ffmpeg wrote `1-1024.m4s` for the first sound.
- Many tests asked for files of random bytes that no manifest listed, and so had relied on the guess. Their manifest now lists those files.

Segments that are named by hashes are each a series. Their viewer remembers them all, but over 64 are not saved. After a restart they are measured until the player reads its playlist again.
