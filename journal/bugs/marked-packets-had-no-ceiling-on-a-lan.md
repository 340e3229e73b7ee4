# Marked packets had no ceiling on the gateway's own LAN

**Found by** a developer, who left it as an expected failure. If the operator's firewall marked a household's packets, a flood from the internet reached the gateway's LAN whole.

**Cause.** Only what comes from the internet counts there. The rule that tells a neighbour from the internet used the mark as a scratch value, so marked packets were let through unexamined.

**Fix.** A verdict map of the listed prefixes tells the two apart without the mark. Marked packets then draw on their prefix's bucket, as they do toward the mesh.

**Cost.** One more element in the kernel for each prefix and direction that has a ceiling.

**Tests.** `test_a_firewall_mark_lifts_no_ceiling_on_the_gateways_own_lan` and the next, in `tests/gate/test_ceilings.py`.
