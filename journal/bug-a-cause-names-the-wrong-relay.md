# A cause names the wrong one of two relays with one hash

**How it showed.** In the run `names-with-one-hash`, a start at `roof110799` was rightly refused. Its cause named the links `roof110799`-`m` and `roof110799`-`n`. The first does not exist: it is `roof73170`'s.

**The cause.** A group's links are known by the hashes of their ends, and a relay takes its own hash for its own name.

**It is open,** and no fix has been tried. `?` would be a true name for that end.

**The test.** `tests/protocol/test_causes_beside_namesakes.py` is an expected failure.
