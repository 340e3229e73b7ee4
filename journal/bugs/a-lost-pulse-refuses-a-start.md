# A start was refused the moment that its lease ended

**Found by** a third reader of the fix for [faint neighbours](faint-neighbours-stop-starts.md).

**How it showed.** In the [fading village](faint-neighbours-stop-starts.md), starts were refused as `unreachable` on whole routes while all relays booted, with a cause that named no relay. That happened with two of three seeds, and with none before there were leases.

**Cause.** A break [must stand for 3 s](refused-for-a-short-silence.md) before it refuses a start. That was counted only for a break that names a next hop, and from the last change of the offer. A lease that ends names none and changes no offer, so a start that had waited a while was refused at once.

**Fix.** The 3 s run from the end of the lease.

**Test.** `test_a_waiting_start_is_not_refused_because_its_lease_ends_for_a_moment`.

**Cost.** A start whose route has broken is refused up to 3 s later, if no hop reports the break.
