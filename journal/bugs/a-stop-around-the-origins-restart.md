# An operator's stop was ignored around the origin's restart

**Found by** a tester of the origin, at `7ae0cc0f`. The household played on within the 30 s.

**Cause.** Any later stream made a stop count as outlived, even one that had begun before it.

**Fix.** Only a stream whose name says that it followed a stop does.

A stop of a stream that the origin had already stopped itself left no trace, which is the ledger's part.

**Test.** `tests/video/test_interventions.py`.
