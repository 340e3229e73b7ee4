# A lighter title kept the heavy base layer

**Found by** a tester of the origin, at `7ae0cc0f`. Neighbours were refused on a path with room for them.

**Cause.** The replacement needed room for both streams, and only too low a base layer made the origin stop the old one first.

**Fix.** Too high a one does too, once no screen has needed it for 15 s. While a household is between two streams, the origin's new viewers wait for up to 5 s, so that they do not take its place. Another sender's stream still can.

**Test.** `tests/video/test_true_bookings.py`.

**What a second tester found.** A preempted neighbour resumed into the gap, and the household lost its place. That is worse, so the old stream is not stopped first, and **the bug is open** where the path has no room for both. A fix needs a start that takes over another stream's airtime.
