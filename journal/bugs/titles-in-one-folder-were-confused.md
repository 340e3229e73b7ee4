# A film was booked as another title of its folder

**Found by** a tester of the origin, at `7ae0cc0f`. A concert of 2,500 kbps was paced at a talk's 500.

**Cause.** A file belonged to the latest viewer in its folder, or to the first manifest there.

**Fix.** It belongs to the title that lists it. A playlist that none lists is a title of its own.

**Test.** `tests/video/test_true_bookings.py`.

**What a second tester found.** In front of a server, each segment then waited for all the playlists. A server is now asked only when nobody in the household is watching in that folder.

**What a third tester found.** A film that resumed within 15 s of another was again paced as that one. A server's segment now goes to the title that it is named after. Segments with other names are still confused then.
