# Slow relays, second boxes, and the end of a long wait

## A dip at the end of a wait of ten minutes

Chaos seed 96101744 showed utility falling a second before a start's `ok`, 585 s into a steady state. We first guessed that those starts lacked `new_name`, and waited for the roster. They had it.
Their numbers came from a panel of before the power cut, and one replica of that panel stayed dead. Its disk may have an earlier attempt, and a confirmed stop of it. So the home waits until such a stop would have been forgotten, and then judges the start as any other: it cuts the others, moves the fences, and says `ok`.

| design | why not |
| --- | --- |
| Admit the start within 25 s. | That can undo a confirmed stop. |
| Refuse it within 25 s. | That can deny a start which some client has been shown. |
| Refuse it when the wait ends. | Its sender starts again at once, with the same dip, and a viewer gets an error for a stream that fits. |
| Let the audit begin a new steady state when the home becomes ready. | The review rejected that as a new excuse, on a signal that the product chooses. |

The review, by a model that wrote none of this, found that nothing false is told and that none of the five promises is broken. That covers only a dip which begins when the wait ends, and is followed by the answer within 3 s.
With the waiting start on routes of 1, 3, 5 and 7 hops of 150 ms, the dip began 1.5 s before the `ok` each time. The audit is unchanged, so chaos still calls such a run wrong.

## Each stream's own patience

A home's heartbeat told all senders how much longer than 1.05 s they might wait for the next, and took that from the shortest lease. It now gives the full 0.7 s, and lists the subscriptions that have less.
That list has only streams whose routes take over about 0.9 s one way, or whose next hop is about to be suspected. On real Wi-Fi it is empty.

These are the stalls of a short stream at 14 moments of a pause of its home, with hops of 150 ms, alone and beside a stream of eight hops. Before, one hop and 1.3 s gave five stalls in seven moments beside the long stream.

| hops | 1.1 s | 1.3 s | 1.45 s |
| --- | --- | --- | --- |
| 1 | 0, 0 | 0, 0 | 3, 3 |
| 2 | 0, 0 | 1, 1 | 4, 3 |
| 4 | 0, 0 | 6, 3 | 12, 9 |

What is left is the proved limit: the pause, the time since the last heartbeat and the way home make over 1.75 s.

## The box that carries streams keeps its name

A clone has its original's number, so it passed for a restart. The usual box was accepted at once, although its replacement was carrying streams. Both stalled whole routes.

| design | result |
| --- | --- |
| Every new epoch waits for the old one to answer. | [Tried before](long-identifiers-and-second-boxes.md#an-attempt-to-spare-the-first-boxs-streams). It delays every restart of a process. |
| Only neighbours that share streams with the box wait. | An idle neighbour would take the clone, and that makes the first box stand by. Not built. |
| **Answers name the kernel's boot.** | Chosen. A process that restarts on the same boot holds the lock of the same store, so its predecessor has ended. Only a reboot that nobody has noticed pays the 0.6 s. |
| The box that carries streams always keeps the name. | It stalls nothing. But a spare that took over during a reboot would keep the real box's own streams stalled for as long as it carried one. Not built. |
| **It keeps the name unless an admitted stream needs the other.** | Chosen. One of two sets of admitted streams must then stall, and this stall ends in seconds. The review accepted that, and it stays an unmarked known issue. |

Two guesses were wrong. With one flag for having taken the name back, an idle clone with a neighbour of its own took it for good, and the first box's stream stayed stalled. So a claim for streams now beats one for neighbours. And a displaced box still has the flows that it last read, so only those from a neighbour that has kept it show that it is needed.

In 464 runs of six stories, with clones and other boxes, on quick, slow and lossy hops, no stream stalled when a second box was switched on, and the name never kept moving. In 18, a home that had returned waited for a replica that only the spare could reach, which is [an older issue](bugs/a-second-box-with-its-own-voters.md).

At first every simulated power cut was a new boot, even one of 0.2 s. The wait then shifted the saved run 911305654, in which a backlog's last start had taken 20.3 s, to 21.3 s, which is late. So quick reboots are a hazard of their own, which chaos draws and the saved runs lack.

### A neighbour that had lost its link

The review found that this was not enough. While an idle link faded for 2 s, its neighbour took the second box, and never read the first one's epoch again. The first then had to start afresh, which stalled its streams on other links in 44 runs of 48.

The first box now takes only that link for down, and appeals. Both ends forget each other's tables, as after a restart, but the box keeps its epoch. The neighbour accepts it again on a fresh poll, unless the second box carries streams too. Nothing from before the notice is read, or an old acknowledgement could confirm a new page of the ledger.
At first a box with nothing to send could miss its notice for good, and starts through it were refused in 7 runs of 96. So the notice is repeated every 5 s for ten minutes. In 192 runs with repeated fades or one-way losses, no stream then stalled, and every later start was admitted.

**What is left.** A snapshot of a running machine's memory has its boot too, and passes for a restart. The review accepted that as proved, since its datagrams are the same.

## A lost disk with no neighbour in reach

In chaos seeds 93002507 and 94000112, a home lost its disk while it had no neighbour in reach, and none that it met later remembered it. It answers 503 until it has had a live neighbour for ten minutes, and the audit allows 615 s from the restart. In the second run its first neighbour came after 20 s.
To count the time alone would let a home that has been cut off deny a name as soon as it meets one neighbour, a second before its replica. To lengthen the audit's limit would be a new excuse. So neither has changed, and the second run is saved as an expected failure.

## Slow stewards and their advice

On a sixtieth of a core, `still_mesh(250)` stayed at 80% of the optimum until 40 s. We had blamed the size of its joint problem, but that takes only 108,000 calls, or 3.5 s. A relay that was steward on three channels solved it three times at once. It first finished a problem that later bulletins had already replaced.

| change | the slowest processor on which that mesh reached 95% in 30 s |
| --- | --- |
| before | a thirtieth of a core |
| one solver for a relay, which drops a stale problem, and gives a quick result first | a 140th, and not a 200th |
| also, a slow steward follows new advice at once, and stays slow from one bargain to the next | a 170th, and not a 200th. On a hundredth it settles after 20 s, against 25 |

The quick search has a beam of 24 and no repacking. A trial of it took 9,000 calls, and was within 2% of the full search on 45 of 46 problems. The other had 90%, so the full search still follows.
Twelve other meshes all reach the optimum on a sixtieth of a core, and ten of them on a 120th. In these runs no relay had another's solution, which the simulator's cache otherwise allows.

**What is left.** Below a hundredth of a core, every stage is late. A steward surveys its zone only every 6 s, so it finds the air still up to 12 s late, and bulletins take 10 s to spread. Starts are late at that speed too.

## Fewer probes to a starved relay

Among 60 slow relays, a hub's steps grew until it fell silent. We had blamed ordinary mail, and [a patch](experiments/fewer-datagrams-to-a-starved-relay.patch) against that had gained little. A count of what the hub read showed that up to half was urgent probes. One long step made it late, so all its neighbours probed it several times a round trip, and that made its next step longer.

| runs that stall a stream | 12 ms an event | 16 ms | longest step at 12 ms |
| --- | --- | --- | --- |
| before | 6 of 6 | not run | 8.2 s |
| one ordinary datagram in a step, or in 0.5 s | 4 of 6 | not run | 6.6 s |
| one in two steps, or in 2 s | 2 of 6 | not run | 3.3 s |
| only one plain probe for each round trip | 2 of 6 | 5 of 6 | 4.3 s |
| **such probes, and one datagram in a step and a half, or in 1 s** | 1 of 9 | 4 of 9 | 1.2 s |

At 8 ms, 4 runs of 40 used to stall, and one still did. There the hub's steps went from 0.33 to 0.84 and 1.05 s, and each datagram told only of the step before its own. With the present step counted too, none of the 40 did. That does not show that none can, so the tests only check that steps stay short at 12 ms, and expect stalls at 20 ms. Late answers at 12 ms fell from 50 a run to 35.
With the heartbeats [at the end of a long step](#three-tests-that-passed-by-their-draw), and other changes of that day, 0 runs of 12 stalled at 12 ms and 3 of 12 at 16 ms. There were 44 late answers a run at 12 ms.

**Not built.** A relay could send its heartbeats before it has read all that waits. But a preemption may be among the unread datagrams, so a heartbeat would promise what the relay cannot know, and the leases would end all the same once it was 2 s behind.

**What is left.** With 16 ms an event, the longest steps take 1.0 to 1.8 s, and in one run of 12 they still ran away, to 4.3 s. In the stall that we traced, a neighbour heard nothing for two such steps, probably since one heartbeat was lost. A second copy of each would cost the hub about a tenth of a second a step, and was not tried.

## More runs of chaos

- **100096100255** stalls a stream for 12 s. One relay of its route goes in and out of earshot of another zone about twice a second. Twice, a steward came or went just as the last permit was on its way, and all were asked for anew. With other losses, a second stream was still stalled after 12 s, when the run ended. It is the wait that starts have beside such relays, and is not mended. A first trace asked the stewards for their clearances, which made them call the roll, and so showed a different run.
- **100077100360** was called wrong, since a start seemed squeezed in. Its route had been withdrawn 3 ms before it came, which its home learned at the next reading. The audit found no route while it was pending, and took the load for infinite. The review agreed that nothing was squeezed, and left the audit as it is.
- **100079514095** stayed at 94% of the optimum for 50 s. A regrouping had taken a link out of its only priced group. Surveys look only at groups that are full or priced, so its stream kept the old price until something else changed. Its senders are now told at the regrouping. This had nothing to do with the run's starved stewards, and two streams on a bench show it.
- **79510048** answered a start after 16 s. Its home had restarted, and remembered a rival that had gone out of earshot meanwhile, on an island that no route reached. That rival may have seats, so the wait is right.
- **100079011113** left a stream stalled as 100096100255 does. In **100079003000** no earshot changed, but a senior relay restarted and paused, and stewards then came and went for 14 s. Each voided the stream's permits. Neither is mended.
- **100072100014** preempted a stream that fitted. The stand-in for an unheard rival had taken all the airtime that running streams left, and their link then fell by 0.07%. It now leaves room for a wobble of 2%. A deeper fall still preempts for it, since the rival may be sending.
- **77501055** left a start unanswered until dead relays were back. Three of its home's four neighbours had died, and the fourth was not on its roster. The ledger saves on a new neighbour only once an old one has saved its arrival, so the home waited. Why the fourth was not on the roster is not traced.
- **81000054** is the audit's false accusation again: the route went 9 ms before the start came.
- **100081003139** reported a stall 0.29 s late, after a pause beyond two relays whose steps took up to 0.7 s. Their long steps lengthen the lease, as they do for a crash.
- **100081011024** answered a start after 25 s, of which 14 came after its two stewards had ceased to be starved. About ten starts were queueing at each. Why they went so slowly is not traced.

The shared solver and the dropped price left an evening of 100 relays and 90 s as it was, in picture, switches and control traffic. The other changes act only beside a starved relay or a second box, and were not run on an evening.

## Three tests that passed by their draw

Tests that count calls change with any edit of the code. Three of them failed in turn, and each showed a fault.

- A steward on a sixtieth of a core preempted its last five streams up to 1.7 s late. It had searched the fallen link's 400 paths for each of 101 preemptions, which took 1.4 s. It now does so once. The test still has only a few hundredths of a second to spare, and at 3.2 in place of 3 hundred-thousandths of a second a call it was 0.1 s late.
- A slow home's steps of 0.55 and 0.97 s made one silence of 1.7 s, since a heartbeat that came due in the first waited through the second. It now goes at the end of the first.
- A slower home's senders fell to their base layers in a long step, and rose at its end with the cut still queued. They now stay there until the work is done. At twelve speeds from a 200th to a 2,000th of a core, one had an overload of over 2 s before, and none has now.
