# A start waited for ever beside a dead relay

**Found by** a second reader of the fix for [silent neighbours](silent-neighbours.md).

**How it showed.** On emulated radios, a start that needed more than its share beside a dead relay was never answered.

**Cause.** [Starts leave air for a silent neighbour](silent-neighbours.md) while the radio hears it. A rooftop's radio loses a dead relay after 40 s, but an emulated one has no beacons and never does.

**Fix.** Where the radio does not prove that its neighbours live, a relay leaves nothing for one that it has found silent for 40 s. The simulator's 802.11 rooftops have beacons, and now say so as Linux's do.

**Tests.** `test_a_start_that_needs_more_than_its_share_is_admitted_within_50_s_beside_a_neighbour_that_stays_dead`, and `test_a_silent_neighbour_keeps_its_air_for_as_long_as_its_beacons_show_that_it_lives`.

**Cost.** A total loss of over 40 s now squeezes a start in on emulated radios, as it already did on a rooftop. The twelve cases of 90 s are kept as expected failures, beside twelve of 39 s.
An idle relay notices a silence only when a start makes it poll, so on an emulated radio the first such start waits 40 s however long ago the neighbour died.
Running streams make way when the wait ends, a moment before the `ok`. The audit takes that for a dip in a steady state, so trial 5700141, in which the starts were never answered, became an expected failure. It has passed since later changes to admission, with three other seeds too. Why has not been traced, so the dip may only be hidden.

**That dip cannot be avoided.** The 95% has running streams give up their layers before the start may send, and their senders are several hops from its home. In between, that air is used by nobody.
Every start into full air does the same, but it is then a change that begins the 30 s anew. One that has waited for 40 s was a change too long ago. Giving the layers up from the start would make the dip last the whole wait.
