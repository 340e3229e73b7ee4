# The origin booked a guess after a long pause, and another playlist's rate after its restart

**Found by** a tester of the origin, and by a reviewer.

**Cause.** A server cannot be asked which manifest lists a segment, and a viewer was forgotten after ten minutes. After a restart, any playlist within the earlier ladder passed for one of its tracks, and a lone playlist's ladder reaches 8 Mbps.

**Fix.** The origin keeps the last 20,000 ladders by household and folder. A ladder that came from a sample has no tracks, so the next playlist is sampled too.

**Still open.** A pause of over ten minutes in which the origin restarts. Nothing then knows the title.

**Tests.** `tests/video/test_true_bookings.py`.

**What a second tester found.** A lone playlist got the ladder of a title that had been left in its folder. The kept ladders now serve only segments.

**Open.** A live player resumes with its variant's playlist, which is then booked as a lone one. A third tester saw that once.
