# Many films wait long at a later relay

**Found by** a tester of the fix for [downloads that took a film's base layer](downloads-took-a-films-base-layer.md), which caused it.

**How it showed.** With 16 films and six calls on a second hop of 6 Mbps, the films' round trips were 1.2 to 1.6 s. In one shared queue they had been 0.35 s, though their rates were less fair.

**The cause.** Each film's queue is sized for at least an eighth of the link, and holds at least 64 kB, but drains at the film's share.

**It is open.** No fix has been tried. The queue could be sized for the film's sure rate and its share of what is left, but TCP must then still reach its base layer.

**The test.** `test_the_queues_of_many_passing_films_hold_half_a_second_of_the_link_together` is expected to fail.

**Fixed in 2.0.** See [rules that do not change](../rules-that-do-not-change.md).
