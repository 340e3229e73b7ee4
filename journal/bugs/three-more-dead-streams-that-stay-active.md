# Three more dead streams that stay active

**Found by** a tester of the gate, on real relays. In each case nothing arrived, the grant stayed `active`, and a new start got `ok`. All three are open, and no fix was tried.

| trigger | for how long | cause | what a fix must mind |
| --- | --- | --- | --- |
| The next relay's MAC address changes. | 37 s | Relays talk over IPv6, whose entry was renewed. The ARP entry kept the old address. | A bridged radio may rewrite MAC addresses, so an entry that differs from the beacon's is not always stale. |
| A relay has `rp_filter`, and no route back to the sender. | the whole run | By reading: a source that the filter refuses is put down to NAT, and another source's verdict is used. | Behind real NAT, the same stream does arrive. |
| The last relay's LAN port loses its carrier. | the whole run | By reading: the kernel keeps the route, and any unlisted interface counts as delivery. | The relay would have to watch the carrier of unlisted interfaces. |

**Tests.** The three expected failures at the end of `tests/radio/linux/test_forwarding.py`.
