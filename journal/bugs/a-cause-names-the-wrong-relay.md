# A cause named the wrong one of two relays with one hash

**Found by** the check from outside.

**How it showed.** In the run `names-with-one-hash`, a start at `roof110799` was rightly refused. Its cause named the links `roof110799`-`m` and `roof110799`-`n`. The first does not exist: it is `roof73170`'s.

**The cause.** A group's links are known by the tags of their ends, and a relay took its own tag for its own name.

**The fix.** [A clash now ends](two-names-with-one-hash.md) within seconds. Until then a cause says `?` for a tag that stands for two relays, and for the relay's own tag on a link to a stranger.

**The test** is `tests/protocol/test_causes_beside_namesakes.py`.
