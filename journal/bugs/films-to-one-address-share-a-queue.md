# Films to one address share a queue at later relays

**Found by** the author of the fix for [downloads that took a film's base layer](downloads-took-a-films-base-layer.md), and measured by a tester of that fix.

**How it shows.** Four films that borrow go to one address, over a second hop of 6 Mbps. One has a base layer of 3,000 kbps, and the others of 400. Beside six calls the largest gets 1,600 to 2,700 kbps while it is `active`, and beside a flood of small packets 1,070.
With four addresses it gets 3,370. The origin books one stream for each household, so it is mostly other programs that meet this.

**The cause.** A later relay does not know a film's ports, so it has one class for each address. Within that, a film gets what TCP wins.

**It is open.** No fix has been tried.

**Expected to fail:** `test_two_films_to_one_address_have_a_class_each_at_a_later_relay` in `tests/radio/linux/test_classes.py`. It looks at the relay's rules, and sends no packets.

**Fixed in 2.0.** See [rules that do not change](../rules-that-do-not-change.md).
