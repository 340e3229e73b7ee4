# After the origin's restart, a rendition became the base layer

**Found by** a tester of the origin, at `7ae0cc0f`. A player stepped up to a playlist in another folder, and a neighbour was refused.

**Cause.** Another folder was taken for another title.

**Fix.** Folders no longer count. A playlist within a ladder that came from a manifest is one of its tracks.

**Test.** `tests/video/test_true_bookings.py`.
