# A missing household with a public address was never found

**Found by** a tester of the gate, with real packets.

**How it showed.** An IPv6 household that the file left out filled its sector uncounted. Its neighbours fell from 12 Mbps to 7, and the sector showed a false fade.

**Cause.** Only private addresses counted as unlisted households.

**Fix.** At a machine whose route to the internet is not through the mesh, any address behind a mesh interface counts. Elsewhere the whole internet is behind one, so public addresses still do not.

**Test.** `gate/test_roster.py::test_an_unnamed_public_address_is_a_household_only_while_the_internet_is_not_behind_the_mesh`.
