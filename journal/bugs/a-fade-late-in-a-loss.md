# A start was squeezed in after 20 s of loss, beside a link that had faded

**Found by** a tester of the fix for [a fade that nobody saw](a-fade-that-nobody-saw.md).

**How it showed.** Two rival links lost each other's datagrams and beacons for 35 s, and one faded meanwhile. After 20 s a start on the other got its share of the air, and did not fit.

**Cause.** Starts waited beside a silent relay with streams only for the 20 s for which upper layers do. Those must end their wait in time for the 5%, but starts need not.

**Fix.** Starts wait until the silent relay is given up, which takes 40 s.

**Cost.** A start beside a relay that has just died with streams waits about 43 s, and not 23. Three tests of the old bound are now expected failures, each beside one at the new bound.
A few more chaos runs have a late start. The reference scenarios have not been measured again.

**Test.** `test_no_start_is_squeezed_in_beside_a_rival_that_fades_in_a_loss_of_35_s_with_no_beacons`.
