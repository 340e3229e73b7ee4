# A class where the stream leaves

## The problem

A gateway with eight Linux interfaces and 3,000 streams took 13 to over 20 s to resume them after a crash, where 10 s are promised. It had 264 MB before any fault. Each stream had an HTB class on every interface, so that a new route would find it shaped.

The earlier guess was that eight interfaces cost eight times as much as one. They cost far more. Each HTB class has a block for filters of its own, and to add or delete one, Linux walks a list of all such blocks **on the whole machine** (`flow_indr_dev_setup_offload`), while it holds the network lock.
That is so on any device whose driver has no `ndo_setup_tc`, such as veth and IFB. `perf` found 61% of all samples in that one function. Beside another 24,000 classes, adding one took 4 ms of the kernel's time, against 0.1 ms among 3,000.

## The options

| option | verdict |
| --- | --- |
| Keep all the classes, and give those on the other interfaces the base layer's rate, which never changes | Built first, and wrong. It halved the cost of a round of grants (0.49 to 0.25 s), but left 24,000 classes to add, which took over 200 s either way. |
| A class only where the stream leaves, and ordinary traffic's share elsewhere | Not built. A cap would not hold for the second after a route has moved. |
| The same, and nothing passes elsewhere | Not built. The base layer would not hold for that second. |
| A class everywhere up to a few hundred streams, and one of those rules beyond | Not built. The rare rule would be the one that is seldom tested. |
| **A class only where it leaves, and nftables limits it to its base layer elsewhere** | Chosen. It costs two set elements for each stream, which no new grant changes. |

On real relays, a grant named the new path 0.1 to 1 s after the route had moved. A layered stream keeps a class on every interface, since it cannot slow down to its base layer in that time. So a gateway with thousands of layered streams and many interfaces is as slow as before.
A fence of a plain link still has a class for every stream that does not borrow.

These are single runs of the enforcer alone, with 3,000 streams on eight interfaces. Another mesh with 24,000 classes ran beside both, so the first row is far worse than on a machine of its own.

| | a class everywhere | only where it leaves |
| --- | --- | --- |
| making the classes | 224 s | 8 s |
| a new grant for every stream | 0.5 to 0.8 s | 0.2 to 0.3 s |
| the first grants after a crash | 1.4 s | 0.7 s |
| memory | 45 MB | 18 MB |

`test_exits.py` compares the kernel's classes and rules with a pure function of the last grants, through a history of grants, moves and crashes.

## Three flags became one signal

The enforcer has three tasks that write to the kernel, and had a flag for each, which 25 places had to choose among. Each task already works out what differs from what it last wrote. So any change now wakes all three, and the fixed parts of their rules are cached.
