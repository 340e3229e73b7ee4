# `airfare ladder` published half a title

**Found by** the survey of `60a44b9`.

**How it showed.** With a disk that was full for a moment, it reported success with 35 empty segments. Ctrl-C left a 15-minute film as one of 2:07.

**Cause.** ffmpeg's DASH muxer ignores a full disk. The title was packed in place, and nothing was checked.

**Fix.** It is packed in a hidden folder, and each file is checked. Segments, playlists and manifests are then synced and moved, in that order. The
first attempt moved playlists before their segments, and synced every disk of the machine.

**Cost.** One more reading of the title, and a sync of each file.

**Tests.** `tests/video/test_whole_titles.py`. No test cuts the power.
