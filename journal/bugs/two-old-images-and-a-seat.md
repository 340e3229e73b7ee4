# Two neighbours with old disk images gave a seat away

**Found by** the survey of `987dcbae`, as K103.

**How it showed.** After a power cut, both ends of a link came back with images from before a stream's start, and its home was slow to boot. A start on a rival link took the stream's seat.

**The cause.** A link's debt came only from the disks of its own two ends. The relay before them knew that it had sent the stream there, and said so, but that counted only for its own link.

**The fix.** If a neighbour has saved more for a link than our own disk has, those streams went on by some other link of ours. So we owe the difference on every other link whose far end restarted too.

**The cost.** Starts leave that much free on the other links as well, until the debts end. [Trusting no disk at all](what-waiting-would-cost.md) had delayed every start after every power cut.

**What is left.** The difference is not passed on, since every relay would then take its own disk for old, and the debt would flood the mesh.
So a seat is still forgotten if the relays before and after the link are old too, or off. If every disk within reach is old, that looks just like a power cut before the stream's start.

**The test.** `test_after_a_power_cut_seats_are_kept_although_both_ends_of_their_link_have_old_images`. Its case of three old images is an expected failure.
