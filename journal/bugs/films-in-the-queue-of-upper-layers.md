# Some films filled the queue of upper layers

**Found by** a tester of the fix for [downloads that took a film's base layer](downloads-took-a-films-base-layer.md), which caused it.

**How it showed.** On a second hop of 6 Mbps, beside six calls and a film that was UDP, a live stream lost 127 of 2,604 packets within its grant, and waited for 357 ms. Beside a film to a household's prefix it lost 17 of 1,302.

**The cause.** A home marked every film 3, but a later relay took only TCP to the film's `to` for a film. The rest passed for fifth layers, and brought their whole loans into that queue.

**The fix.** A film's class takes any protocol, and whatever else has mark 3 goes with the other borrowers. A relay picks out the streams that have a fifth layer by their addresses and ports, as it did for a sixth.

**The cost.** A later relay now changes its rules when a stream gains or loses its fifth layer, and not its sixth. Until it has, as for a moment after a route changes, that layer shares a queue with borrowers. [A later fix](a-raise-to-a-fifth-layer-waited-behind-downloads.md) goes by the ladder.

**What was left.** A later relay did not know a film's `match`. So one whose packets went to another address than its `to` shared the queue of downloads, while its own class was idle, and was not sure of its base layer. [A later fix](a-film-to-a-second-address.md) tells it.

**The tests.** `test_a_film_never_shares_the_queue_of_upper_layers_at_a_later_relay` and `test_a_films_class_at_a_later_relay_takes_more_than_tcp`.
