# A start was squeezed in beside a link that had faded while its guard was away

**Found by** a tester of the fix for [a fade that nobody saw](a-fade-that-nobody-saw.md).

**How it showed.** A stream's guard was killed or paused, and its link then faded. A start that heard only the link's receiver got its `ok` at a base load of 108%, and evicted the stream when that came back.

**Cause.** The guard was not silent to the start's relays, which never heard it. They saw the seat through the receiver: for 3 s at the guard's last capacity, and then on the link back.
That seat was scaled by the receiver's fresh reading over the guard's stale one, which cancelled the fade.

**Fix.** The receiver remembers its recent readings, and also scales by a pair from before the silence. Until it has taken the seat over, its `Hearing` names the guard as `faded`, and starts on rival links wait.

**Cost.** Those starts wait for up to 2 s. `Hearing` has a new field, which is sent only then.

**Limit.** A fade in only the direction that the absent guard measures is still unseen.

**Test.** `test_a_start_that_hears_only_the_receiver_leaves_room_for_a_fade_that_the_guard_has_missed`.
