# Evidence that packets arrive

## The problem

A grant said `active` when every relay had a route and had reserved airtime. Five known wrong answers were cases in which nothing arrived all the same:

| item | causes |
| --- | --- |
| W31 | a LAN port with no carrier; `rp_filter`; a next hop's former MAC address |
| W35 | a firewall at an observer, before routing, or at the home of a stream with a `match` |
| W44, W45 | a silent drop deep in a tail; several mute viewers that lose their routes together |
| W30 | a public address of the mesh that its gateway takes for the internet's |

Each earlier fix had predicted one cause. `drops.py` watched two spans of hooks inside one router, with its own schedule of retries. The list of causes has no end, so this design watches the packets instead.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| The home pings each viewer. | A ping passes a firewall that drops the stream, and fails at one that passes it. Many viewers answer none. |
| A probe with the stream's own headers, which the last relay swallows | A stateful firewall drops a TCP probe that belongs to no connection, which would stall a working stream. At the home it cannot enter by the sender's interface. |
| Ask the kernel about each cause: carrier, `rp_filter`, the ARP table. | NAT hides the source that `rp_filter` sees, and a firewall cannot be asked. Only the carrier is kept, since it comes free with the route and refuses a start at once. |
| Each relay sends receipts upstream. | A missing receipt, from an observer or after a loss, must not accuse, so each would have to list the idle streams too. |
| Carry a tag on each packet through the router, so that NAT cannot hide it. | The firewall mark is the operator's, and forwarding overwrites the priority. A fingerprint of length and id confuses equal UDP packets, whose id is 0. |
| Count only marked packets. | A plain router or a bridged radio may clear the marks, and the next relay would then stall a working stream. |
| **Count each stream where it enters and leaves each relay, and report what was sent to the next.** | Chosen. |

## The rule

**A stream stalls when packets that were sent are not confirmed by the next stretch.** So an idle stream is never stalled, no sleeping phone is woken, and a lost report stalls nothing.

| stretch | sent | confirmed by |
| --- | --- | --- |
| through the home | packets from the sender's address and interface, before any firewall | a counter after the firewall |
| a hop, a gap or an observer, and the next relay | the previous relay's report, twice a second | the same counter |
| the last relay's LAN or uplink | that counter | ARP or neighbour discovery, asked again every 3 s |
| a tail | that counter | an echo or any packet from the viewer, if it gave both before; and no word from its router that it is absent |

A stream stalls after ten packets in a row, or three of TCP, over at least 0.9 s. A stalled sender sends nothing, so it is tried again after as long as the loss has lasted, between 2 and 7 s.
That replaces the retries at 6, 13, 20 and 30 s and at news of rules. A repaired firewall used to be noticed in half a second, and other repairs in 30 s. Now all take at most 7 s.

## Wrong guesses

- **The last report of a burst arrives after its packets have left.** It counted as 50 lost packets, and one real loss seconds later would have stalled the stream. Reports now count only from 1.2 s after the last departure. This was found by reading, and `test_loss.py` has it.
- **Ten packets are too many for TCP,** which sends three in its first six seconds of total loss.
- **A flowtable, or a flush of our chains, hides packets that do pass,** while reports go on. A relay judges nothing while it has either. It cannot see other fast paths, which the documents already forbid.
- **A viewer that has answered pings must go on answering.** The first version stalled it after 8 s of silence. A model's test then stalled working streams for good, behind a router that limits pings, and behind one that began to drop them between two streams. Now its own packets must have ended together with its echoes.
- **`accept` in a chain ends its caller too.** Small TCP packets so skipped the record of flows, seemed to be translated, and excused all of their sender's drops. Every test had used UDP, or a drop between relays.
- **A stand-in's echo hid its router's word** that the viewer was gone, since both pings had one nonce. That word now counts for a stream that is being sent.
- **"Host unreachable" means that ARP has failed.** A firewall can reject pings with that code too, and a working stream then stalled for good. A router holds a ping while it asks, whereas a firewall answers at once. So the word now counts only if it comes 0.1 s after the echo of a later ping, which has met the same queues. With that firewall, 1,562 of 1,562 packets arrive, and a viewer that has gone still stalls after 3.3 s. Two cases are no longer noticed: a viewer of which neither it nor its stand-in has ever answered, and, by reasoning, a stream so fast that it pushes our pings out of the router's ARP queue. Trusting the word only about viewers that have answered was rejected, since a firewall can change.
- **Asking a next relay's ARP entry again** would heal a changed MAC address sooner. It was left out, since three lost probes on a radio make the kernel drop base layers.

## Measured

On three shared cores, with `tests/radio/linux/arrival/test_watch.py -rP`. Each is one run.

| cause | stalled after, s | before |
| --- | --- | --- |
| an observer's firewall; a plain router in a gap | 1.7, 1.7 | never |
| an early drop after a home that observes | 1.7 | never |
| `rp_filter` | 1.6 | never |
| a former MAC address | 1.8 | never, and lost for about 40 s |
| a gap that drops the large packets of TCP | 5.4 | never |
| a viewer that has left its LAN | 7.1 | never |
| a silent drop deep in a tail, before a viewer that replies | 8.7 | never |
| a viewer in a tail whose router cannot find it, from when its ARP entry lapses | 3.3, 3.6 | never, if the router answered pings |

A home with 3,000 streams reads 9,000 counters. That took 90 ms of processor time, and takes 45 ms with a short cut in `parse_element`. At one reading in 0.9 s it is 5% of a core.
A report has 7 bytes for each busy stream. A relay that carries no stream with a port has no table at all, where it had twelve hooks. The cost for each packet was not measured.

## What no design can know

Each case has two worlds that look the same to every relay, in which the promises ask for opposite things. A viewer that ignores pings must be served.

| case | the two worlds |
| --- | --- |
| W30: a public address that was never routed or listed | A start to a household that is off, and an upload to a server on the internet, differ only in digits that nothing at the gateway names. Silence afterwards is also what a server gives that only receives. Refusing both would end every upload that has a whole route. |
| W44: a silent drop before a viewer that sends nothing of its own | In the other world a firewall drops or limits only pings, and the stream arrives. Nothing comes back in either. |
| W45: several such viewers lose their routes together | A router spares one error every few seconds, and each error is about one address. The others' silence is the same if they have their routes. |
| W35: a dropped stream is `active` at each try | A firewall may choose by anything in a packet, so only the stream's own packets show that it has been mended. Without a try, a mended stream never resumes. |
| W35: the last relay only observes | It may have no right to count packets, and no relay follows it. |
| W35: the home's firewall drops packets that are not from the start's one source, or the stream names no port | They look like a stranger's, which the firewall is meant to drop. Counting them would let anyone stall a stream. |

An address with no host on the last relay's LAN is `active` until its first packets are sent. Asking first would add a wait to every start, and would refuse a stream whose viewer is still asleep.

## What the grant says

Where nothing can be known, the grant should not suggest that it is. A stream that left by an uplink (W30), or by a mesh link that its last relay does not list (W35), had a grant like that of one which reached its viewer.
It now has `beyond`, the router that takes its packets. Using `tail` for that was rejected, since a tail is a link with reserved airtime, and the map and the audit count it as one.
Refusing such streams would refuse every upload, and every household that has its own router.

## A test whose fault healed itself

The test of a former MAC address failed now and then, with no stall. In 62 of 150 traced runs, the next relay was about to confirm its own ARP entry. Its request corrected the planted entry, and the packets arrived again, so the stream was rightly `active`. In the other 88 the entry stayed and the stream stalled. The test now plants a permanent entry.
