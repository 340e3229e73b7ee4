# Saved prices came back on the wrong group, or at the wrong time

**Found by** a tester of the sharing of airtime, on real relays, and by chaos (seed 100048500047).

**How it showed.** A restarted hub resumed a link that had cost 1.05 at 10.3, and its dear link at twice its price. In the chaos run, a group with ample room was priced at 10.5 after 29 s of still air, and utility fell to 88.8% of the optimum.

**Causes.**

1. A link's whole saved price went to its fullest known group, before its rivals had joined. A rival's saved price was then added to that.
2. A steward kept a guard's saved price for as long as it knew the link, and gave it to any new group. In the chaos run it was 35 s old.
3. A resumed price could rise but not fall for 4 s, so its first overshoot stood.
4. Prices were saved only when a channel's dearest link had moved, so a cheap link's could be of any age.

**Fix.** A steward raises each new group until one of its links has its saved price, and starts again as more links become known. Those prices then stand for 4 s. A saved price is void once its streams have been back for 10 s. Prices are saved when any link's has moved by 30%.

**A wrong first form.** At first any link held its groups down to its saved price, even one with no admitted stream. That moved the timing of one saved scenario, `starts-on-a-ring-of-zones-with-slow-hops-are-answered-in-time`, so that a start waited for 22 s where it had waited for 16 s. It failed with 1 seed of 20, its own, and with none before. Now only links with seats hold a group down, and the scenario passes again. The long wait itself is the known one of a backlog across zones, and is not mended.

**Cost.** Prices may be written more often, but still at most once in 5 s.

**Tests.** `test_a_restarted_relay_resumes_a_cheap_link_and_a_dear_one_each_at_its_own_price` in `tests/protocol/test_prices.py`, and `test_a_group_that_forms_long_after_a_saved_price_was_resumed_does_not_take_that_price` in `tests/protocol/allocation/test_allocator.py`.
