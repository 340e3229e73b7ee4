# Homes that share a /64 were taken for one

**Found by** a second reader of the fix for [households with many addresses](a-household-with-many-addresses.md).

**How it showed.** With ten homes at `fd99::1` to `fd99::10`, as the lab numbers its rooftops, all got the one stream to whoever asked first. So their video
crossed links with no reservation, and the whole mesh had one household's limits. An upgrade would have caused that without a word.

**Cause.** [The fix for a household with many addresses](a-household-with-many-addresses.md) made every /64 one household, unless an option said otherwise.

**Fix.** A /64 is shared if the machine has an address in it or a route to a part of it, or if `--subnet` names a part (`origin/routes.py`). Each address is
then a household, as in 1.0.0. Going back to addresses everywhere would have let any home with IPv6 take any number of shares.

**Cost.** The routes are read every 10 s. In a shared /64 a home with many addresses gets a share for each. An origin that sees only a wider route still needs `--households`.

**Tests.** `test_homes_that_share_a_64_have_a_stream_each_without_being_listed` and the next in `tests/video/test_one_household.py`.

A route to a subnet of a /64 that is also routed whole was first taken for a rooftop's own address. Now only a single address is (`test_homes_that_share_a_64_are_told_apart_although_only_one_has_a_route_of_its_own`).

**One case is open, and the routes cannot decide it.** A route to a /64 and to two of its addresses is what a home shows whose rooftop announces two addresses. It is also what many homes show that share that /64, of which two have routes of their own.
The first needs one stream, and the second one for each address. The origin takes it for the second, since a home that gets several shares does less harm than homes whose video has no reservation. `--households` tells it which.
`test_a_rooftop_that_announces_two_addresses_does_not_divide_its_homes_64` is expected to fail, and `test_a_rooftops_own_address_does_not_divide_its_homes_64` has the same table with the other answer.
