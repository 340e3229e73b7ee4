# A plan needs only the file

## The problem

A plan was the ceiling of an HTB class. So it held only after a chain of steps: a route was found from one address, the tree had room for each link on it, a number was free, and the kernel had made the classes. Testers broke each step with an ordinary layout. A management address got 885 Mbps on a plan of 10, policy routing 48 on 3, and a returning household 54 on 2.

## Options

| option | why it was or was not chosen |
|---|---|
| Mend each step | It leaves the kind. A route can depend on a firewall's mark, which no question shows, and the kernel takes 6 to 15 s to make 3,000 households' classes. |
| Make every listed household's classes at the start, under no link | The kernel takes longer for each class the more it has, and 12,000 households need 72,000. A class also cannot move to its link afterwards. |
| Police every packet in eBPF, always | A policer drops where a queue would delay, and it cannot put calls first. |
| **Police only the packets that have no class** | Chosen. It needs one entry in the trie for each prefix, which was there anyway, and two words for each plan and direction. |

The policer is a token bucket of 0.25 s. Calls have 0.5 s, so that a download's excess is dropped first. A packet is dropped by sending it to a class whose queue has no room, so the lease still frees every household when the gate dies. The same bucket serves frames that are too long for the TBF, and streams beyond their limits.

The classifier must know which classes exist, so the roster sets a bit for each after the kernel has taken it.
A wrong guess: with the policer, I thought that a tunnel's packets could be sent to a class for bulk that was not yet made. They then had a fresh bucket beside the queue of calls, and the fastest of 500 households got 120 kbps where the test allows 112.

## Where a household goes

All of a household's prefixes share a plan, and an HTB class has one parent. So its prefixes cannot each be on their own route at once.

| option | why it was or was not chosen |
|---|---|
| The first prefix that leads into the mesh | A management network that also runs through the mesh, on a slow VLAN, would hold the household to that. |
| The hops that all its prefixes share | It never limits wrongly, but the household would leave its sector's count. Each household with both versions of IP would also lose the link beyond its router. |
| **The prefix that it uses** | Chosen. The classifier keeps the address of its latest large packet. The household moves once only other prefixes have been seen for 2 s. An IPv4 route on the same interface stands for an IPv6 one. A tester then showed that a call on a slow second route held the first prefix to 0.56 Mbps for good, so a household on a full link moves at once to a faster route that it also uses. |

## Where a stated link goes

An HTB class has one parent.

| option | why it was or was not chosen |
|---|---|
| Always at the top | The gate would no longer deal out a full interface, nor learn the first hop. |
| Under the route of most of its households | With two VLANs of 30 Mbps before a sector of 60, it would hold the sector to 30. |
| Under the hops that all its households share | I chose it first, and a tester broke it. One idle household on a second interface took both interfaces out of the tree, so weights of 1 and 3 got 8.8 Mbps each. One flapping route rebuilt the whole sector every 2 s, and a call lost 16%. |
| **A copy under each interface, beneath the router of most of its households** | Chosen. The copies divide the rate as sectors on one channel do. A router is taken at three quarters of the households, left at half, and not taken again for 120 s. |

## What it costs

A route takes three questions to the kernel in place of one. A busy household's route is checked sooner, and an idle one's later: a round of 12,000 takes 62 s in place of 47.
A minority of a stated link's households can be counted on the hop to a router that they do not use. Copies under two interfaces can overfill their link for a step when one of them wakes.
