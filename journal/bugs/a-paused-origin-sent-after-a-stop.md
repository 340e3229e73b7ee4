# A paused origin sent a little video after a stop

**Found by** a tester of caps, once, under random faults.

**How it showed.** A household got about 73 kB after its confirmed stop, when the origin woke from a pause of 3.4 s.

**Cause.** By reading: the pacer makes up for a late turn, and its timer fired before the library had stalled the grant.

**Fix.** A turn that is over 1.05 s late sends nothing, and lets the library run first. That does not cover a download which the relay shapes and the origin does not pace.

**Test.** `test_a_turn_that_comes_after_a_pause_of_the_origin_sends_nothing_on_the_old_grant`. The original run does not repeat reliably, so it confirms nothing.
