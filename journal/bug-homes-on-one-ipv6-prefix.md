# Homes that share a /64 were taken for one

**How it showed.** With ten homes at `fd99::1` to `fd99::10`, as the lab numbers its rooftops, all got the one stream to whoever asked first. So their video
crossed links with no reservation, and the whole mesh had one household's limits. An upgrade would have caused that without a word.

**Cause.** [The fix for a household with many addresses](bug-a-household-with-many-addresses.md) made every /64 one household, unless an option said otherwise.

**Fix.** A /64 is shared if the machine has an address in it or a route to a part of it, or if `--subnet` names a part (`origin/routes.py`). Each address is
then a household, as in 1.0.0. Going back to addresses everywhere would have let any home with IPv6 take any number of shares.

**Cost.** The routes are read every 10 s. In a shared /64 a home with many addresses gets a share for each. An origin that sees only a wider route still needs `--households`.

**Tests.** `test_homes_that_share_a_64_have_a_stream_each_without_being_listed` and the next in `tests/video/test_one_household.py`.
