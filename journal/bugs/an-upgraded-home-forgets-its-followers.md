# A home that is upgraded does not know which streams were followed

**Found by** the check from outside.

**How it showed.** In `upgrade-from-the-last-release`, streams that had been followed throughout stayed stalled for 12 to 14.5 s after their homes restarted as 1.1.0. One was `full` meanwhile. 10 s are promised.

**The cause.** A recovered stream [has its rank only with proof that its start was answered](an-unanswered-start-evicts.md): a saved note, or a follower that shows a version. Release 1.0.0 saves no such note.
So with a follower that shows no version, the stream asks only for free air, and in a group that is over half full it waits for its own seats to lapse.

**It is open,** and no fix has been tried. To give every stream of 1.0.0 its rank would let one that was never answered evict, as it could in that release. It happens once for each stream, and not to the library's.

**The test.** `test_a_followed_stream_resumes_after_its_homes_upgrade_although_its_follower_shows_no_version`, in `tests/protocol/test_recovery.py`, passes at 10 s since [such a stream may use its own seat](a-recovered-stream-waits-for-its-own-seat.md).
