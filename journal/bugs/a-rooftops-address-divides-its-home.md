# A rooftop's own address divided its home

**Found by:** not recorded.

**How it showed.** A real babeld, with the tutorial's kind of settings, announced a home's /64 and also the rooftop's address in it. The origin then took each address of
that home for a household, so the home could again take any number of shares.

**Cause.** [The fix for homes on one /64](homes-on-one-ipv6-prefix.md) took any narrower route for a sign of sharing. babeld announces all local addresses by default.

**Fix.** A /64 that is routed whole through a router is shared only if two parts of it have routes, or the machine has an address in it. Comparing next hops
would not do: an origin with one link has the same next hop for everything.

**Cost.** A home whose rooftop announces two addresses in its /64 still needs `--households PREFIX=64`. Homes that share a /64 need `--households PREFIX=128` if the
origin sees only the whole of it and one address. [The routes cannot tell these apart](routes-misjudge-a-64.md).

**Test.** `test_a_rooftops_own_address_does_not_divide_its_homes_64` in `tests/video/test_one_household.py`.
