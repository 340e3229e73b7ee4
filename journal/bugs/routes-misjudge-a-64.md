# The routes can misjudge a /64

**Found by:** not recorded.

**Open.** No fix is possible from what the origin can see.

**How it showed.** With routes to a home's /64 and to two addresses of its rooftop, each address of that home is a household, so it can take any number of shares. No route is forgotten, so a rooftop
that changes its address does that too, until the origin restarts. A second case has been fixed: with routes to a shared /64 and to only one subnet of it, all its homes were one household.

**Cause.** [The origin counts the addresses with routes of their own within a /64](a-rooftops-address-divides-its-home.md), and allows one for the rooftop.

**Why no fix is possible.** Two meshes give the origin the routes `fd64::/64`, `fd64::1` and `fd64::2`, and then requests from `fd64::5` and `fd64::6`.
In the first, one home has the /64, and its rooftop has two addresses. In the second, homes share the /64: two have routes of their own, and two more are behind the rooftop that announces the whole.
The first needs one stream, and the second needs two. Asking the mesh where each address ends does not help, since in both meshes the two end at one rooftop.
Forgetting old routes does not settle the change of address either: `fd64::1` and then `fd64::2` are also two homes that have power in turn.

**What failed.** Allowing two addresses for the rooftop passes the tests below, and fails the third case of `test_a_rooftops_own_address_does_not_divide_its_homes_64`, which has the same routes.
The origin keeps to the mistake that gives one home too much, since the other would hold two homes to one stream. `--households` settles it by hand.

**Tests.** In `tests/video/test_one_household.py`, `test_a_rooftop_that_announces_two_addresses_does_not_divide_its_homes_64` is expected to fail.
`test_homes_that_share_a_64_are_told_apart_although_only_one_has_a_route_of_its_own` shows the case that was fixed.
