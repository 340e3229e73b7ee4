# A slow relay took twice its limit of streams, or refused starts while it had none

**Found by** a tester of the core, on real relays.

**How it showed.** A relay with a limit of 12 streams carried 24 after a restart. It refused a start as `too_many` beside twelve others that were about to be refused themselves. It also refused a revision, which adds no stream.

**Cause.** It counted its flows. Those included undecided starts and a revision's second path, but not the streams that it had forgotten in a restart.

**Fix.** It counts streams, and only admitted ones are a reason to refuse. A start waits while other starts hold the last places, or while the relay still owes seats, and is judged again when that ends.

**Cost.** After a slow relay's restart, starts across it wait until its streams are back, for up to 11.8 s.

**Tests.** The last three of `tests/protocol/test_speed.py`.
