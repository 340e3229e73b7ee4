# A film to a household's second address was not sure of its base layer

**Found by** a reader of [a known issue](bug-films-in-the-queue-of-upper-layers.md), who saw that it needs no unusual setting.

**How it showed.** At a later relay, a film's packets to any address but its `to` shared the queue of a gate's downloads, while its own class was idle.
The origin books one stream for an IPv6 household's /64, and its `to` is the address that asked first. So this hit every other screen of that household, and a phone whose temporary address had changed.

**The cause.** Only the home knows the stream's `match`.

**The fix.** A later relay gives the rest of an IPv6 film's /64 to its class, unless films go to several addresses there. Only packets that are marked as a film's are affected, and a film's own `to` comes first.
It needs nothing of other relays.

**What was tried.** A new field in a stream's terms carried the `destination` of its `match`. With real relays, a film to an IPv4 prefix then had its class.
But the field adds a byte for every stream, which changes the course of the recorded chaos runs. Three that are in time without it then had a start answered after 22 to 25 s,
among them seeds 61800085 and 911405481. They were not traced, so it was left out.

**What is left.** Other prefixes: an IPv4 one or a /56 from `--households`, and households whose rooftop is named with `--subnet`, if that is outside their /64.
So is a third address of a /64 to which two films go by different addresses. `test_a_film_to_a_prefix_has_its_class_at_a_later_relay` is expected to fail.

**The tests.** `test_a_film_has_its_class_at_a_later_relay_for_every_address_of_an_ipv6_household`, and `test_a_film_to_a_second_ipv6_address_is_sent_in_its_class` with real relays.
