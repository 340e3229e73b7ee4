# One address stalled every viewer

**Found by** the survey of `60a44b9`.

**How it showed.** 128 connections that asked for `/a/a/a/…/x.ts` cut a bystander from 3.8 to 0.05 Mbps. New screen names for a segment of a long
plain playlist did the same.

**Cause.** The event loop resolved 2,000 names, or searched a film's folder, for each request. Nothing bounded the work of one household.

**Fix.** A path has at most 32 names, and the search runs in a thread. That was not enough: a flood of `/metrics` or `/time` still halved a
bystander's rate, and hanging up on `/titles` started searches without limit. So each household now has a budget of processor time
(`viewers/requests.py`). Work in threads is measured, and each request is charged 2 ms.
That still let through requests that were abandoned, or refused before they were charged, and a flood of those left a bystander 1.3 of 4.6 Mbps.
So `serving.py` also closes the connections of a household that sends over 200 kB of requests a second.
Behind a proxy the origin must read a request to learn whose it is, and the same flood left 1.3 Mbps again. So the documented nginx settings now limit each address.

A household with many addresses then got those limits for each of them. The settings now count an IPv6 /64 as one, and have a line for an IPv4 /24.
nginx cannot read `--households` or the routes, so the operator must make the two agree.

**Cost.** A household waits after 5 s of work at once, and then has a fifth of a core, or 100 requests a second.

**Tests.** `tests/video/test_one_household.py`. It counts calls on the event loop, because times vary on a busy machine.
`test_nginx_keeps_a_flood_of_requests_from_the_origin` in `tests/video/test_recipes.py` and the next run the documented settings.

A second reader had a household ask without end for three channels with windows of six hours, and a bystander got all of its 40 segments.
But the budget [held honest viewers back](honest-viewers-ran-out-of-processor-time.md). The tests of the loop now measure its processor time as well as its calls.
