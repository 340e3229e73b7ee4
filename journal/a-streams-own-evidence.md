# A stream's own evidence

## The problem

[The third review](which-wrong-answers-no-design-avoids.md#a-third-review) left four wrong answers about whether packets arrive. In each, the stream's own packets held evidence that no relay used.

| item | what was wrong | the unused evidence |
| --- | --- | --- |
| A firewall that rejects our questions | The stream stalled for good, although it arrived. | Its acknowledgements. |
| W44 | TCP from beyond a router stayed `active` under a silent drop. | Its retransmissions. |
| W45 | A viewer whose route had returned waited for its turn among a router's errors. | A try. |
| W35 | A dropped stream stayed `active` if it named no port or no sender, or its last relay could not count. | The packets that fit its start. |

## The rule

**A stream's own packets outrank what routers say of ours. A doubt makes it `stalled`, and leaves it a rate with which to end the doubt.** `arrival/evidence.py` has it.

- TCP is judged by its sender alone. Fresh data shows that it is acknowledged, and a segment that is repeated for 5 s shows that it is not. That replaces the counting of acknowledgements beside the sender, and works whichever way they come back.
- Under a router's word, a stream that could show its arrival is tried for 4 s in every 7.5 s. It keeps its rate for as long as its viewer sends anything. A viewer that is known to be mute goes by the errors, as before.
- Every stream is counted, by whatever its start names. Packets that may be a stranger's never take a rate away.
- A relay that may not count is neither the first nor the last of any stream.

## Options

| option | why not |
| --- | --- |
| Let any packet from the viewer overrule a router, as the expected failure asked. | Reports, and a household's other traffic, go on when only the route to the viewer is missing. That stream would be `active` for good. A new test has both histories. |
| Raise `passed_at` when a stream is reached. | The next error would stall a player again in its rest between two segments. The overruling now lasts until the stream goes unanswered, or has been idle for 30 s. |
| Keep the whole rate under every router's word. | A stream from the gateway itself uses up that router's errors, and their absence is what lets mute viewers resume. Tries share one clock with the scout's pauses for that reason. |
| Ask with a datagram to the stream's own port, or with a short hop limit. | The first delivers junk to the viewer's program. The second needs each router's distance, and a firewall before routing gives the same answer as a missing route. |
| Find retransmissions by their doubling gaps. | A slow connection whose acknowledgements go another way looks the same. |
| Remember every segment's sequence number. | That is 3 million elements for 250 streams. A timeout always follows a pause, so only the first segment after 150 ms of silence is remembered. |
| Refuse starts that name no port. | The first example in the API's documents is one. |
| Count at an unprivileged relay by `/proc/net/dev`. | Any other traffic hides the loss. |

## Wrong guesses

- **Small answers that come several times a second are acknowledgements.** The other half of a call is like that too. A router's error about one of the stream's own packets now discredits them, until they have paused.
- **Only packets of 200 bytes can be a stream's.** That left out voice. Small ones now count if they come closely, so a scan still counts for nothing.
- **Only data is repeated.** A player that gives up after 4 s and connects again never leaves a segment unanswered for 5 s. Repeated SYN-ACKs now count too, and the viewer's SYNs are no answers.
- **A repeat after 3.5 s is enough.** The home then raced the relay that had lost the packets, and in one run of two it named itself. It waits for 5 s, as it used to.

## Measured

With `tests/radio/linux/arrival/test_evidence.py -rP`, on three shared cores. The evening's simulation has no Linux data path, so it cannot change.

| case | now | before |
| --- | --- | --- |
| TCP or acknowledged UDP behind a firewall that rejects all else | never stalled | stalled within 3 s, for good |
| TCP from beyond a router under a silent drop, in eight variants | stalled after 6 to 13 s, and 21 s with six connections | never |
| a viewer that answers only its stream, while the router goes on rejecting our questions | resumed after 3.0 to 4.1 s | never |
| a stream with no port, dropped at its home, in a gap or at its last relay | stalled after about 1.7 s | never |

A home's turn with 3,000 idle TCP streams took 68 and 75 ms of processor time before, 129 ms in the first version, and 80 ms once acknowledgements were counted only after a repeat.
While any stream waits for tries, mute viewers' turns come every 7.5 s, and not every 5 s.

## What no design avoids

A model that wrote none of the code accepted all three.

- **A viewer whose packets go on regardless.** In one history a firewall rejects all but the stream. In the other a router has lost only its route to the viewer, and drops the stream. The errors about our questions are the same, and so are the viewer's reports. Errors about the stream's own packets do not decide, since a router may send none, or spend its few on other streams. The second must be stalled, and it is too late to refuse. So both are `stalled`, and keep their rate.
- **A call whose other half looks like acknowledgements,** if no error quotes its own packets. These are the same two histories. Here the signs nearly always mean that it arrives, so it stays `active`.
- **Some packets that fit the start pass, and others are dropped.** In one history the dropped ones are the stream, and in the other the roles are swapped. The packets are identical. Every start has this case, since a second sender can use the same port.
