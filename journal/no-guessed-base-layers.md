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

One thing is still assumed. A screen that the origin remembers is taken to go on with its last title when it asks for a segment that no known title lists.
