# A start was admitted on a route too slow for its news

**Found by** a reviewer of the tests of long routes.

**How it showed.** On 16 hops of 180 ms, an overload lasted 2.6 s, and a stream stayed `active` for 3.7 s after a break.

**The cause.** Only the number of hops was limited. No cut can cross a route of 2.9 s within 2 s.

**The fix.** A `LongRoute` adds up its hops' measured delays. The home refuses a start on over 8 hops as `too_far`, if both that sum and half of its own round trip exceed 1.44 s.
The sum alone could be old, since an idle link is never measured again, and the round trip alone may include a pause. Lost copies of polls refused 1 start in 4 on 9 hops of exactly 160 ms, so 45 ms are allowed for them.

**The cost.** Such starts are refused, and the origin and the gate serve their viewers unmanaged. Release 2.0.0 refused every route of over 8 hops. The audit now accepts this refusal, from the scenario's own delays.

**Since then,** [a lease counts a pulse's true age](a-stale-rate-on-slow-hops.md). So a crash is told in time on slow routes too, and no stream runs on one of over 2.5 s.

**Still open.** Between 1.44 and 2.5 s a stream runs, and its cuts are late by the excess. Stalling it would deny an admitted stream a base layer that fits.

**The tests.** `tests/protocol/flows/test_long_routes.py`. Its cases of running on 16 slow hops are unchanged, but switch the refusal off.
Reaching such a route by slowing its hops from 88 to 170 ms was tried first. The stream then stalls again and again, because pulses stay dated by the quickest one.
