# The recipe for nginx counted all IPv4 homes as one

**Found by** a tester of the fix for [households with many addresses](a-household-with-many-addresses.md), which caused it.

**How it showed.** With `listen [::]:443 ipv6only=off`, one home's flood got its neighbour 429 for 17 of 20 segments.

**Cause.** On such a socket an IPv4 address is `::ffff:a.b.c.d`, and the recipe kept its first eight bytes, which are zero.

**Fix.** The recipe's map has a line for those addresses.

**Test.** `test_nginx_tells_ipv4_homes_apart_on_a_socket_for_both_kinds_of_address`, in `tests/video/test_recipes.py`.
