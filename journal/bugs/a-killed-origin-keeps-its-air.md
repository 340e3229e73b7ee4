# A killed origin's streams kept their air

**Found by** the survey of `60a44b9`.

**How it showed.** After the origin was killed and restarted on a full path, its viewers were refused for six minutes. Streams whose viewers left
while the relay was down ran on too.

**Cause.** Names were random, so a new run could not know the old one's streams. A stop was tried for only 5 s.

**Fix.** The names have a lasting prefix, and the origin stops those of its own that it does not follow, as it starts and after each outage of its
relay. The first attempt could stop other origins' streams. Its prefix was a checksum of the host name and port, which cloned machines share, and it
began before the port was bound, so a second origin started by mistake stopped the first one's. Now the prefix also has the machine's id and the
address that reaches the relay, the whole name must match, and the search waits for the port.

**Cost.** Four listings of the relay's streams each time. With `--port 0`, or a changed address, the streams last until they are abandoned.

**Tests.** `tests/video/test_restart.py`, and the tests of streams that nobody stops in `tests/video/test_streams.py`.

A second reader ran two origins on one real relay. One had nine households on a full path, and was paused for 40 s, killed, and killed again with starts under way.
All nine then got 15 of 15 segments, no stream was left over, and the other origin's viewer got 65 of 65. But [clones stopped each other's streams](cloned-origins-stop-each-others-streams.md).
