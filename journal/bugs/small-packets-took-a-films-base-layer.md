# A flood of small packets took part of a film's base layer

**Found by** the author of the fix for [calls that waited while downloads started](calls-wait-while-downloads-start.md), reading the code.

**How it showed.** A stranger on the internet sent small UDP packets to six households behind a 3 Mbps link, beside a copy with no grant. A film that borrowed, as the origin's do, got 2,450 kbps of a base layer of 2,750 if that link was its first.
If it was the second, a film got 1,690 of 2,400.

**The causes.** At the first hop, [borrowers yield](calls-wait-behind-downloads.md) to the shares of small packets and other traffic, and did so with their base layers too.
At a later hop their new class had no rate of its own, so it shared the link equally with the packets that a gate had taken for calls.

**The fix.** Only what a borrower has above its base layer yields. At a later relay, the borrowers' class is sure of as much as they would be at their homes.

**The cost.** Where borrowers' base layers take over 81% of a link, calls and then other traffic are sure of less than their 10% and 5%. A gate's streams do not cause that, since their base layers are 1 kbps.

**The tests.** `test_a_flood_of_small_packets_takes_nothing_from_the_base_layer_of_a_film_that_borrows`, and `test_what_borrowers_are_sure_of_at_a_later_relay_leaves_room_for_a_layered_stream_even_in_a_fade`.
