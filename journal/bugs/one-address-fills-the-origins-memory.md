# One address filled the origin's memory

**Found by** the survey of `60a44b9`.

**How it showed.** Requests for a two-hour film's `manifest.mpd?1`, `?2` and so on, in other spellings, took the origin to 1.7 GB in 70 s.

**Cause.** Each spelling was another title, whose lists of segments were kept. The cache counted only the manifest's text.

**Fix.** A name is made canonical where it enters (`Source.canonical`). The lists are held in one place, with a bound of 500,000 segments, and a
track's names may take 10 MB.

**Cost.** Beyond about 15 long films in use, playlists are worked out again.

**Tests.** `test_other_names_for_one_films_manifest_do_not_fill_the_memory` and the two after it, in `tests/video/test_one_household.py`.
