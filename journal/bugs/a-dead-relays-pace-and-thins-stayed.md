# A dead relay's pace and thins harmed active streams for good

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** A relay was killed, and after 40 s streams crossed its router as a plain one. Its last pace of 2 Mbps cost a stream 40% of its base packets, and its last thin held another to 500 of 2,000 kbps.

**The cause.** The lease freed a list of classes, which lacked those of passing layers and the one that drops. The rules that check, clear and demote marks had no lease at all.

**The fix.** The list is gone. Without a lease, every packet is put in the open class before our other rules see it, and each of those leaves that class alone. The router then passes on its households' marks, so neighbours stop trusting a relay that has been silent for 3 s.

A lease in each table was the other option. It would have cost two more transactions a second, one of them in the table where a thin must not wait.

**Still open.** Frames that never meet an `inet` chain of the interface, such as a VLAN's or PPPoE's, stay under the last pace.

**The test.** `tests/radio/linux/test_lease.py` sends every mark from every side, to every kind of stream.
