# A village gave 502 once routing had withdrawn the path to its town

**Found by** a tester of the clients and connectors.

**How it showed.** The path between town and village broke for 45 s. From 22 s on, villagers got 502, where their requests should have been held.

**Cause.** A village waits only through a timeout. Once the route is withdrawn, a new connection fails at once, and that counted as a bad server.

**Fix.** "No route to host" and "network is unreachable" count as a timeout does, and are a 504.

**Test.** `test_a_village_waits_while_routing_has_no_path_to_its_town` in `tests/video/test_upstream.py`.
