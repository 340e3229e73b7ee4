# Faint neighbours kept every start waiting in a village

**How it showed.** On 802.11, take `airfare village --seed 3 --relays 24 --churn --duration 75 --rician-db 6`, with r008 crashed at 15 s. Streams were served 75.7% of the time, and the slowest starts took 57 s.
Before [starts left air for silent neighbours](bug-silent-neighbours.md), that was 98.9% and 9.9 s. The run begins as all relays boot. A village of 20 with no fast fading was as good as before.

**Cause.** A neighbour that has been silent ever since it came into range is left all the air. A faint one gets a beacon through now and then, but may take a minute to complete a handshake.
With that rule taken out, the starts of the first 2 s all had their `ok` within 11 s.

**Fix, in part.** The radio says which neighbours it has dismissed as faint, and those are left only their share. It was already willing to drop them altogether, once they agreed.

**Test.** `test_a_neighbour_that_the_radio_has_dismissed_as_faint_is_left_only_its_share_although_it_never_spoke`.

**Cost.** Such a neighbour may have more than its share, and a start can then be squeezed in, as beside one that has been dropped.

**Still open.** With the fix, that run serves 79.2%, its slowest starts take 41 s, and 5 are refused where 1 was. How much of that is due to the dead relay is not known.
A lossy neighbour that is not dismissed still stops every start until it has spoken: 3 of the first 19 starts had no answer 24 s into that run. Behind a bridged radio none is ever dismissed.
Taking the rule out would mend that, but squeezes starts in. Beacons that carry the base load should mend it properly, and have not been tried.
