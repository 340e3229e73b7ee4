# The routes can misjudge a /64 either way

**Found by:** not recorded.

**Open.**

**How it showed.** With routes to a home's /64 and to two addresses of its rooftop, each address of that home is a household, so it can take any number of shares. No route is forgotten, so a rooftop
that changes its address does that too, until the origin restarts. And with routes to a shared /64 and to only one part of it, all its homes are one household, and share the stream of whoever asked first.

**Cause.** [The origin counts the routes within a /64](bug-a-rooftops-address-divides-its-home.md), and allows one for the rooftop. That allowance brought the second case.

**Fix.** None has been tried. A rooftop's two addresses look just like two homes, so the origin would have to ask the mesh where each address ends. `--households` settles both cases by hand.

**Tests.** `test_a_rooftop_that_announces_two_addresses_does_not_divide_its_homes_64` and
`test_homes_that_share_a_64_are_told_apart_although_only_one_has_a_route_of_its_own` in `tests/video/test_one_household.py` are expected to fail.
