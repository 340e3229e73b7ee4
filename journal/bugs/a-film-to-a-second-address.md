# A film to a household's second address was not sure of its base layer

**Found by** a tester of [the films' classes](films-in-the-queue-of-upper-layers.md), with a `match` that named a prefix. A reader then saw that it needs no unusual setting.

**How it showed.** At a later relay, a film's packets to any address but its `to` shared the queue of a gate's downloads, while its own class was idle.
The origin books one stream for an IPv6 household's /64, and its `to` is the address that asked first. So this hit every other screen of that household, and a phone whose temporary address had changed.
It also hit homes with an IPv4 prefix from `--households`, and all whose rooftop was named with `--subnet`.

**The cause.** Only the home knew the stream's `match`.

**The fix.** A borrower's terms carry the `destination` of its `match`, and a later relay gives that prefix to the film's class too. The narrowest prefix wins,
and each `to` keeps its class, so no film can lose the packets that it had there.

It also gives an IPv6 film the rest of its /64, unless films go to several addresses there.

**What was rejected.** A class for each destination would have merged films that name a wide one, and that have their own classes now.

**The cost.** A stream's terms have a new last field, of one byte, or up to 45 with a destination. Release 1.0.0 drops it. Like any change to a datagram's size, it tips some [saved chaos runs](starts-that-are-late-after-an-outage.md) between timely and late.

**What is left.** If two films with different `to`s name the very same destination, a later relay cannot tell whose a packet to a third address is, and leaves it with the downloads.
That would take the films' ports, as for [films to one address](films-to-one-address-share-a-queue.md). `test_two_films_to_one_prefix_by_different_addresses_have_a_class_for_the_rest_of_it` is expected to fail.

A tester of the fix found two more cases. If one film's destination lies within another's, the narrower one's class takes the packets of both there. Dropping both claims would let one wide destination undo the fix for every household.
And behind a relay that only observes, or runs 1.0.0, a mark counts only toward a stream's `to`, so packets to a second address travel with no grant, as they did before. Honouring a whole prefix there was not tried, since any household could then mark its own traffic to it.
`test_an_observing_neighbours_marks_count_toward_every_address_of_a_film` is expected to fail.

**The tests.** `test_a_film_to_a_prefix_has_its_class_at_a_later_relay`, and with real relays and packets `test_a_film_never_shares_the_queue_of_upper_layers_at_a_later_relay[film-to-a-prefix]` and `test_a_film_to_a_second_ipv6_address_is_sent_in_its_class`.

**Fixed in 2.0.** See [rules that do not change](../rules-that-do-not-change.md).
