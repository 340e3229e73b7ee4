# A rival that had been busy before forgot the last capacity of a link that was down

**Found by** a tester of the fix for [seats on a link that is down](seats-on-a-link-that-is-down.md).

**How it showed.** A link was down for 6 s. A start on a rival link took its air after 3 s and evicted its stream, but only if the rival's relay had had a stream, a start or a partition before.

**Cause.** Such a relay stores the link's capacity before its other facts. A link with nothing but `was_kbps` counted as withdrawn, so it was deleted, and the next fact made it anew without that figure.

**Fix.** A link that has `was_kbps` is not withdrawn.

**Test.** `test_on_a_link_that_is_down_whatever_the_rival_has_had_before`, in `tests/protocol/test_seats_through_outages.py`.
