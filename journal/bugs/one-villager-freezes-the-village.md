# One villager could freeze the village

**Found by** the survey of `60a44b9`.

**How it showed.** By spelling a segment as `%68igh-01.m4s`, one villager left the others 3 of 20 segments. Eight spellings of a manifest took all
eight channels. Asking for films' playlists halved everybody's picture.

**Cause.** The village fetched whatever it was asked for, out of the one stream that carries the channel, and took each spelling for another file.

**Fix.** Names are canonical. The village asks the town whether a title is a channel before it fetches it, and fetches only what a channel lists. Each
household has a budget of such inquiries, and one of old segments. The first attempt compared spellings only at the village's guard, so it sent files
with a space in their names to the town. It also left open films' playlists, the URLs of keys, and a long channel's old segments.
It sent a channel's subtitles to the town too, where each household needed a stream for them.

**Cost.** One or two round trips for a channel's first viewer. A household that rewinds without end can still add 1.5 times the lowest rendition to
the village's stream, and any villager may tune in to another real channel. A town of 1.0.0 calls every title a channel.

**Tests.** `tests/video/test_villagers.py`.

A second reader passed the guard with [a second screen name](a-second-screen-name-multiplies-a-channel.md). [Eight real channels](one-villager-takes-every-channel.md) had the same effect.
