# Evidence from the viewer

## The problem

[The counting of packets](evidence-that-packets-arrive.md) left a regression and five wrong answers, whose proofs [a review](which-wrong-answers-no-design-avoids.md#claims-that-are-rejected) rejected. Mostly, they had left evidence unused, or had not ruled out a refusal. Numbers such as W35 are that review's.

## What changed

| case | rule | other options |
| --- | --- | --- |
| A firewall rejects pings as unreachable | Routers are asked with a UDP datagram, so an error about a ping counts for nothing. | Trusting only errors that a router has held would miss routes of the type `unreachable`, which babeld and BIRD install. A short hop limit needs each router's distance, and its errors are as scarce. |
| W35, `active` at each try | The relay that lost the packets marks the route, and the grant is `stalled` with a rate until one passes. | A forged probe shows nothing, since a firewall may choose by any field. A new field for the rate would be ignored by every sender, whereas the sender's rules already go by `kbps`. |
| W35, a last relay that only observes | It counts, as the packaged service has the right to. | Refusing its streams would empty a first evening, on which every relay observes. |
| W44 and W45, a viewer that answers no ping | The home counts the stream's own acknowledgements or reports. When they end while it sends, it is `stalled`, and keeps its rate. | At the last relay, a change of the way back looks the same. Counting any packet from the viewer would stall a household that has only stopped browsing. |
| W45, a TCP viewer whose route returns | Data that flows and is answered ends a router's earlier word about it. | Tries of every such stream would use up the routers' errors, where the sender is the gateway itself. |
| W30, a public address that was never routed | A gateway refuses streams to the internet until `mesh_prefixes` is set. | Refusing only where public routes have been seen misses a mesh whose one public household is off. |
| W39, a tunnel that names no client | Every layered start must give `source` or `from`. | |

The last two break programs that followed the earlier documents. Each gets a refusal that names its one-line remedy, where it could have had a grant that protected nothing.

A sender that ignores `kbps` unless it is `active` sends nothing in a try. So a stream that has been idle for 30 s becomes `active` again. None of its packets is being lost then.

## Measured

With `tests/radio/linux/arrival/test_watch.py -rP`, on three shared cores. The ranges are of two or three runs.

| case | stalled after, s | before |
| --- | --- | --- |
| a firewall at a last relay that observes | 1.6 to 1.7, and `active` at no try | never |
| a silent drop before a viewer that sends reports and answers no ping | 11.1 (one run) | never |
| the last of eight TCP viewers that answer no ping, and lose their routes together | 9.3 to 10.1 | about 5 for each, by the earlier rule |
| a firewall that rejects pings, with either code | never | at once, for good |

One of those eight resumed 3.1 s after its own route returned, while the others stayed cut off (one run). A home reads one more counter for a TCP stream, and two for UDP. Their cost was not measured.

**A wrong guess:** the home first judged at the retransmission that made the silence long enough. It then raced the relay that had lost the packets, and named the wrong one. It now waits 2 s for that packet's answer.

## What no design avoids

The project requires that a viewer that ignores pings is served by default. So such a start may neither be refused nor wait for an answer.
Once it is admitted, the first promise gives it its base layer while its packets arrive, and the fifth calls it stalled when it is cut off.

Call a viewer *mute* if it has never answered a ping, and its home sees no answers to its stream. Either it sends none, or they may take another way back, because its sender is beyond a router. A viewer whose reports go on while only the way to it is broken is as good as mute, since relays read only addresses, ports and sizes. The evidence that is left is this:

| evidence | used | why it does not decide |
| --- | --- | --- |
| ARP and neighbour discovery | for the first router, and for a viewer on a relay's LAN | They do not cross a router. |
| A router's errors | about each viewer | A silent drop gives none. |
| The last router that answers | the first router, and the viewer's own | A router's answers do not show what it forwards. Nor does its silence, by the accepted proof of W44. |
| The viewer's other packets | if they end together with its pings | They go on if only the way there is broken, and end when the household stops using the network. |

**W44, a mute viewer behind a silent drop.** In one history a router deep in the tail drops everything for the viewer from some moment on, or the viewer goes and its router sends no errors. In the other nothing happens, and the viewer receives the stream and sends nothing.
Every router answers alike in both, and nothing comes from the viewer in either. The first must stall, and the second must run.

**W45, mute viewers that lose their routes together.** Linux sends one sender at most one such error in 2 s, and each names one address. Take any design, and a history in which all of n viewers lose their routes. After 2k seconds, at most k of them have been named, besides a first burst of two.
In a second history only those have lost their routes, and the design's other questions are delivered and ignored. It gets the same errors at the same times. So the others must run, and the last of n stalls no sooner than about 2n seconds after the break.
The same holds for a viewer whose route returns: while others use up the errors, silence about it shows nothing. Ours takes 5 s for each, which is a slower report by a constant factor.

**The two converses.** A router that calls the viewer unreachable for every ping and every UDP datagram of ours, and passes only the stream, looks like one that has no route. And a UDP viewer that stops its reports looks like one that is cut off.
Both are called `stalled`, since those signs nearly always mean a break. The second keeps its rate, so its packets go on arriving.

**W35, packets that cannot be counted or told apart.** In one history the firewall of the last relay, or of the home, drops the stream. In the other the stream is idle, and that firewall drops a stranger's packets that fit all that the start has said.
The packets are identical, and the stream must stall only in the first. If the last relay has no right to count, it sees nothing in either history, just as nobody sees the viewer's own firewall. A viewer that answers the stream is covered in both cases, by the rule above.

Here a refusal is ruled out less firmly. It would have to refuse every start that names no port, which includes the first example of the API's documents, and every `match` with no single sender. Those streams ask only for airtime, and their grants say truly that it is reserved.
A start that names its sender but no port could be counted by its addresses, and is not. No user would gain a stream that arrives, and all of them would lose their reservations.
