# A viewer was refused for its own stream of the origin's earlier run

**Found by** a tester of the clients and connectors.

**How it showed.** After `kill -9` and a restart of the origin, the only viewer on a full path got 503 for about 11 s. Most players give up on an error.

**Cause.** Its start came before [the search for strays](cloned-origins-stop-each-others-streams.md) had stopped its old stream, which takes 3 s. A refusal then stands for 10 s.

**Fix.** A start that is made before those streams are stopped, and is refused for lack of room, is tried once more afterwards. The viewer is held meanwhile. A start that fits does not wait.

**Cost.** In an origin's first seconds, a true refusal can come up to 8 s later.

**Test.** `test_a_viewer_is_not_refused_for_a_stream_that_its_restarted_origin_is_about_to_stop` in `tests/video/test_streams.py`.
