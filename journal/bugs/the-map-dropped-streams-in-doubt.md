# The map dropped the streams that a restarted home had yet to recover

**Found by** a tester of the clients.

**How it showed.** A home restarted while its replica was down. Its listing said 503, but the map showed it with no streams, and after five minutes as healthy too.

**The cause.** A summary is answered even then, since the map needs its links. It could not say that its list of streams was incomplete.

**The fix.** A summary has the field `incomplete`. The map keeps the streams that such a summary leaves out, as `unknown`. Older maps ignore the field.
A tester of this fix found that it was not set for a new stream that could not yet be saved as shown, and it now is.

**The tests.** `test_so_are_those_that_a_restarted_relay_has_yet_to_recover` and `test_a_summary_says_that_it_is_incomplete_until_its_home_has_caught_up`.
