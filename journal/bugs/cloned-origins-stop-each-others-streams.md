# Cloned origins stopped each other's streams

**Found by** a second reader of the fix for [a killed origin](a-killed-origin-keeps-its-air.md).

**How it showed.** Two origins with one machine id, name and port reached one relay through tunnels. Each stopped the other's streams as strays.

**Cause.** [The search for an earlier run's streams](a-killed-origin-keeps-its-air.md) knew them only by their names.

**Fix.** A relay's listing says whether each stream is followed. A stream of another run is a stray only if two searches in a row find no follower, since after a relay's restart a living clone needs a moment to follow again.

**Cost.** A restarted origin frees its old air 3 s later. After a power cut of its machine alone, the relay must first miss the old connection, which takes 10 s. A relay of 1.0.0 lists nothing as followed, so clones behind it are as before.

**Tests.** `test_an_origin_does_not_stop_the_streams_of_a_clone_that_it_cannot_tell_from_itself` in `tests/video/test_streams.py`, and `test_a_listing_says_whether_a_stream_is_followed` in `tests/daemon/test_api.py`.
