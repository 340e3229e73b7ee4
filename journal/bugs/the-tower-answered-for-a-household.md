# The tower's end of a /30 hid its sector's fades

**Found by** a tester of the gate, with real packets, and by a tester of operators' files.

**How it showed.** In a fade to 10 Mbps the gate showed 40 and no queue, and a call waited up to 0.9 s.

**Cause.** A household was probed at its first address, which was the tower's. The quickest witness decides.

**Fix.** On a /30 or a /31, the gate probes the address that has the traffic, and the second until there is any. On a larger one that would be a phone or a laptop behind Wi-Fi, so the first address is still probed there. Doing it for a /29 as well hid the fades of households whose computers answer no ping.

**Test.** `gate/test_roster.py::test_on_a_subnet_between_two_routers_the_one_that_has_the_traffic_is_probed`.
