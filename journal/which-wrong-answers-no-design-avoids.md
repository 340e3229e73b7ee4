# Which wrong answers no design avoids

Nine of the 51 items that [the known issues](../docs/known-issues.md) marked **Wrong** at `017e4e53` had been called unavoidable. This page judges those and six more. It is model-reviewed, by a model that wrote none of the code and none of the claims. W numbers count the marked items in order.
[A second review](#a-second-review-for-40), [a third](#a-third-review), [a fourth](#a-fourth-review) and [a fifth](#a-fifth-review) follow. The third lists [all 51 items](#all-51-items), and the fourth [the 23 lines that were then marked](#the-23-lines). The page ends with [the last 12](#the-12-lines).

An item can lose its mark without a fix in two ways.

- **A proof.** Two concrete histories look the same to the relay that decides, and need opposite answers. Waiting and refusing must each break one of the project's five original promises too.
- **A finding** that it tells nobody anything false, and breaks none of those five. It stays a known issue, with its test.

The five promises are base layers that fit, 95% within 2 s, the optimum within 30 s, durable changes, and versions with reported stalls. Times that our documents added do not count. In doubt, an item keeps its mark.

The 23 expected failures in these items' test files were run, and all still fail. The figures below come from the simulator at `017e4e53`. None of the proposed designs was built here.

| item | verdict |
| --- | --- |
| W16, a refusal after a long silence | Nothing false, and no promise broken. |
| W17, a dip when the best allocation changes | The same. |
| W21, a dip under a wobble's floor | The same. |
| W14, rivals that lose contact as a start is decided | Proved where no path joins them. The rest stays Wrong. |
| W19, late cuts on slow routes | Proved for an admitted stream whose cut needs over 2 s. The rest stays Wrong. |
| W25, stalls beside a starved relay | Proved for a pause of 2 s or more. The rest stays Wrong. |
| W41, a fade behind a bridged radio | Proved for the first losses. The rest stays Wrong. |
| W7, W18, W22, W24, W26, W27, W33 and W40 | They stay Wrong. |

So three items lose the mark, four have a proved part, and none is proved as a whole.

## Nothing false, and no promise broken

### W16: a start that fits is refused after a long loss or pause

The claim was that a dead relay and a long loss look the same. They do, but they need no opposite answers. The promises say when a start must be refused, and never that one must be admitted. So this is no proof, and needs none if the refusal is true.

That was checked in 720 runs on four hops. Each paused one relay, on the path or beside it, or lost one direction of a link, for 2 to 12 s. There were 128 refusals, all `unreachable` and none `full`. None followed a silence of under 7 s, and none a pause of the home or of a relay off the path.
The latest came 0.9 s after its silence had ended, three hops from the home. So the sender is told of a break that there was, and may start again. The shorter pause of 4 s that the item names was not reproduced.

Only our own promise of admission is broken.

### W17 and W21: utility dips while two layers change hands

The claim was that two senders cannot change in one instant. That is no proof. Where both streams cross one relay, it could thin the one as the other's packets arrive.

But every grant is true, and the optimum is promised only within 30 s of stable conditions. Each dip follows a change of capacity.

| case | change | both streams at their base layers |
| --- | --- | --- |
| W17's test | a fall of 0.5% at 60 s | from 60.16 to 60.63 s |
| `utility-does-not-dip-when-several-wobbles-stop` | a rise of 0.6% at 78.76 s | utility is 53% of the optimum at 79.1 s |
| W21's test | a fall of 1% at 45 s | from 45.16 to 45.62 s |
| the same, played on to 180 s | the last wobble, at 54 s | from 74.33 to 74.80 s |

The falls put the load over 95%, so the second promise itself treats them as changes of capacity. Only our own documents call a change of under 2% stable.

The last row is new: W21 said that layers change hands once, and they change back when the wobble has stopped for 20 s. In 40 random wobbles that stop, the last change of layer came at most 20.8 s after the last change of capacity.
The finding covers only a dip within 30 s of a change. A later one would be a wrong answer.

## Proved in part

### W14: two rivals lose all contact just as a start is decided

The relay `x` runs an old stream, and has agreed to a start of a higher rank at its rival `a`. Then no message passes between them by any path, and `x`'s link fades, so that only one stream fits.

- In one history, `a` admits the start. It cannot learn of the fade, and must keep its stream running, since `x` may have died. So `x` must preempt the old stream within 2 s.
- In the other, `a` crashes or refuses the start. The old stream fits, and must run.

`x` has the same inputs in both. To wait is to keep the old stream running, and an admitted stream cannot be refused. One more message before the `ok` only moves the moment, because some message is the last. **The proof is accepted,** both for two streams that run on and for a preemption in vain.

It does not cover all that happens. The loss was begun at 12 moments, with a fade 1.5 s later and hops of 150 ms. The start was admitted in six of them.

| way round | in those six runs |
| --- | --- |
| two hops | Every overload ends in time. |
| four hops | Five overloads are too long. The preemption comes 2.5 to 3.1 s after the fade. |
| five or six hops | The same as with none, since the search ends at four hops. |
| none | In two, both streams run on. In four, the old one is preempted about 3 s after the fade, and resumes 2.2 s later. |

A path of five hops carries an answer in 1.5 s, so it tells the histories apart in time. And the short preemption is right in neither history: it also happens when `a` has crashed. **Those parts stay Wrong,** and `test_rivals_with_a_long_way_round.py` is new.
A design that avoids them seeks a silent rival at once, as far as mail goes. Where no answer comes within the 2 s, it either preempts in time or not at all.

### W19: a cut is late on a route of 1.44 to 2.5 s

Take an admitted stream whose route has slowed, so that news from its last guard needs over 2 s to reach the sender. In one history that guard's link fades under the base layer, and in the other it does not.
The sender has the same inputs for those 2 s. It must stop in the first, and must run in the second. Thinning does not help, since it would run the stream below its base layer. **The proof is accepted for that case.**

The rest **stays Wrong.** A start on such a route can be refused as `too_far`, which breaks no promise, and the item's test is of such a start. On a quicker route the excess comes from the report's detour to the steward, and the guard could cut by itself.

### W25: a starved relay stalls streams on whole routes

A relay that transmits a stream is silent for 2 s. In one history it is paused. In the other its datagrams are lost, and its onward link has faded under the base layer. The relays before it have the same inputs, and must keep the stream in the first and stop it in the second.
**The proof is accepted for a silence of 2 s or more,** less the time that news takes to the sender. [The protocol's limits](../docs/protocol.md#proved-limits) already had the case.

The rest **stays Wrong.** The sender is told that a whole route is broken, and loses a base layer that fits.

| part | design |
| --- | --- |
| A pause of about 1 s | The tested relay is next to the home, where 1.85 s could be allowed. Let the timeout depend on the hops to the home, and cut to the base layer first. |
| Long steps, a burst of starts, and 8 ms for each event | The relay is running, and spends its time on other work. End a step by the clock, and send heartbeats between requests. Leave starts unread, or refuse them. |

### W41: the first losses of a fade behind a bridged radio

A link suddenly falls under a stream's base layer. Until then all inputs are those of a link that does not fall, on which the stream must run. So the packets that are sent before the fall can be measured and reported do not all arrive in time. **The proof is accepted for those.**

Their duration **stays Wrong.** In a fall to 400 kbps, queues of 15 and 60 kB dropped their first packet within 0.2 s, yet the stream last ran after 16.3 and 7.4 s. With 600 kB it ran until 23.1 s.
The far relay could report the bytes that it has received, and the capacity could fall to that rate as soon as a queue stands or overflows.

Losses in a fade that leaves room for the base layer are not proved either. A limit on the bytes in flight, under the size of the radio's queue, would keep the queue at the relay, which knows the layers. W41's other two parts were not judged.

## Still Wrong

### W24: a confirmed stream loses its rank in a power cut

A confirmed start and an unanswered one can leave the same disks. But they need opposite answers only by our own rule that a start never evicts anyone. A request with no answer may take effect, and a start that held its reservation when it was written was not squeezed in.
So every written start can be admitted with its rank, as [an earlier patch](bugs/an-interrupted-start-was-never-answered.md) did. That patch's faults were its own. Today the stream is also told `stalled` on a whole route, where it should be told `preempted`.

### W7: wrong runs of chaos

This is several bugs. An interrupted start that gets 503 for ever is told nothing false, but a start with no room must be refused. W24's design answers it, and so does a number on every start. The dips are W18, and no argument was offered for the other seeds.

### W18: a dip before a start that has waited for 30 s

Others must slow down before a start begins, so some dip is needed. But in the three saved cases, no capacity, request or fault has changed for 30 s when it comes. Airfare's own wait chooses that moment.
An earlier review took the admission itself for a change of demand, and another did not. That is a doubt, and a design exists: end every timed wait within about 25 s, by admitting or refusing. A wait that ends on news from outside is followed by a new 30 s.

### W40: relays that cannot decode each other grant the same air

The claim was that no message passes. But both are relays of one mesh, and other relays can join them. What is missing is one edge of the conflict graph.
The operator could state it. Relays could also assume it for one channel within a few hops, or measure it with probes while the links are idle. Only a stranger's network cannot be asked, and its first losses are those of a sudden fade. The item's test shows only that case.

### The other four

| item | why | design |
| --- | --- | --- |
| W22, a slow steward cuts late | The 2 s are broken. The steward is running, and spends a ruling on each stream. | One message takes all of a link's streams to their base layers. Starts are refused beyond what the steward can cut in time. |
| W26, repeated stalls on a lossy route of nearly 2.5 s | W19's proof allows a stall or a late cut. This stream gets both in turn. | Stall it once, as `too_far`, until the route is clearly quicker. |
| W27, a second box stalls streams or keeps the name | The first box still answers, so it can be told from one that has restarted. | Each store has a random identifier. A neighbour saves the one that it knows, and keeps that box while it answers. |
| W33, a flood that turns between similar links | No base packet was lost in a queue of 64 packets, but a shorter queue would lose some, and older kernels queue more. | Charge each next hop its own airtime. |

## A second review, for 4.0

This part judges the claims that were made after the fixes, and each mark that an author removed. It is model-reviewed by the same standard, and its reviewer wrote none of the code and none of the claims. [The changed tests](changed-tests-of-4.0.md) have their own page.

The reviewer ran 18 files of the removed items' tests at `e9a2760e`, and none that needs real time. Of 550 cases, 539 passed and ten were expected failures of known issues or proved limits.
One failed, in `test_no_way_round.py`. It admitted three starts that fit, but not the three that it names. For W31, W36 and W46 the evidence is the full run of real-time tests at an earlier commit of this release, and their authors' runs.

### Nothing false, and no promise broken

| case | why |
| --- | --- |
| W23's rest, a late stall behind a growing queue | The fifth promise gives no time, and the 3 s are our own. The reviewer of the tests played 108 such cuts. All were reported, the latest after 4.1 s. |
| A dropped TCP stream stalls after 5.5 s | The same. That also covers 7.1 s for a viewer that has left its LAN, and 8.7 s in a tail. Each ends in a true report, after a bounded time. |
| A successor's cap reaches its stream late | The cap was confirmed for the successor, and held for it. The original is another stream, so its listing with no cap is true, and `send` yields nothing above the cap. A check with `--trust-disk` that reads the relay's grants still fails, for about 0.5 s. |
| The origin misses a stop in its own power cut | The stopped stream stays stopped. Its household would get a new one 30 s later anyway, and that time is our own. |
| A successor's two waits | A sender that has not heard of a stop is stalled, and sends nothing. A successor that waits for seats has no answer yet. |

### Proved in part

**W44, a silent drop in a tail.** An admitted stream's viewer has answered pings, and sends nothing else. In one history a router begins to drop everything. In the other it begins to pass the stream and nothing else, in either direction.
Nothing comes back in either, and it is too late to refuse. The stream must stall in the first and run in the second. **The proof is accepted.**

The rest stays Wrong. A viewer that has never answered could be refused, which breaks none of the five promises. Serving it is a good default, but it is a choice. And if it sends packets of its own, their end is evidence.

### Claims that are rejected

| item | why the claim fails | design |
| --- | --- | --- |
| W4, two boxes confirm one name | The proof needs a plain start to be admitted after `--trust-disk`, and no promise says so. A confirmed start ends as `lost`. The promises had listed this as a proved limit, and no longer do. | After an override, take only starts with `new_name` until the left-out replicas have been heard. |
| W13, a forgotten seat, and a rival that came into range during an outage | The proof needs an answer within 10 s, which is our own time. | Wait for a seat's length after every restart. |
| W15, a deep fall after a slight one | The proof says that the 5% forbids a cut to the base layer. But a fall that overloads a group is a change of capacity, which allows 30 s. W17 lost its mark by that reading. | Make the first cut on eight hops go to the base layer. |
| W20, a preemption in vain | The documents now call it the rule. But the victim then depends on the delay of messages, so it is in doubt whether the rule is deterministic. In the item's test, the rival's capacity never changes. | Tell each guard its rivals' capacities beforehand. |
| A new stream gives way to a lower rank | The same doubt holds, so it joins W20's line. A proof like W14's may exist for some far starts. But the rule also applies where both streams have one home, which knows of the admission. | Let that home choose, or tell the stewards before a stream sends. |
| W30, a public address that was never routed | The grant now truly says that it leaves by the uplink. But it is `active` for a household that is cut off. The proof needs uploads to be admitted, and no promise says so. | Refuse addresses beyond an uplink until `mesh_prefixes` is set. |
| W35, a dropped stream is `active` at each try | Only the stream's own packets can show a repair, so it must send. That does not show that it must be called `active`. | Keep it `stalled`, with a rate for the try, until its packets are confirmed. |
| W35, an observer or a stranger's packets | Such starts could be refused, and an observer that has the right could count. | Either of those. |
| W45, mute viewers stall one by one | They could be refused. Unlike W23's delay, this one grows with their number, and a stream whose route is whole again stays `stalled` for as long. | As for W44. |
| W48, a late cut behind a sender's queue | The sender cannot know of the cut, but it knows that its heartbeats are old. | Fall to the base layer at the first old heartbeat. |

### Marks that are restored

Each of these was mended for its test's case, and its old sentence is still true of another.

| item | what is left |
| --- | --- |
| W9, a late report of a fall | [Its author saw](cutting-at-once.md#the-grace) overloads of up to 2.5 s with a far sender. The reviewer added a sender five or six hops of 150 ms from the steward to the mesh of `test_old_news.py`, and lost the report for 0.7 s. The overloads lasted 2.13 and 2.28 s. With no loss both ended in time. |
| W24, a rank lost in a power cut | The stream is now told `preempted`, which is better. But its priority was part of a confirmed start, and stays lost if its sender shows nothing. The first review had offered this as a smaller fix. A new exception in our promises does not change the original five. |
| W39, a proxy that names no client | A start with no token through a tunnel is not refused, and its grant protects nothing. Every layered start could be asked for `source` or `from`. |
| W49, a guessed base layer | A range that shows no rate is taken for a seek in a plain file. The reviewer asked a fresh origin for one segment of ffmpeg's single-file DASH, at 2,947 kbps. It was booked at 500. |

### New lines that are marked

Only the first two were run. The others are their authors' own words in this journal.

| case | why it is wrong |
| --- | --- |
| A router rejects pings with "host unreachable". | On real relays, all 51 packets arrived. The stream stalled after 1 s, and had not resumed 34 s later. It was served at `017e4e53`, by a model-run test. |
| Hops slow down equally in both directions. | The stream stalls on a whole route that news crosses in time, and on which it ran before. A change in one direction's delay could be measured. |
| A successor outlives a stop that only a dead replica has. | The two histories do look the same. But the admitted stream waits in both, so starting no successor breaks no further promise. |
| A household's cap cannot be read after a lost disk. | The household gets more than the operator's confirmed cap, and the origin could wait. |
| [A cap and a revision conflict](revising-a-stream.md#the-ledger) after a replica's return. | A confirmed change is without effect, and a whole route is called `stalled`. |
| [A neighbour that is new to the home](bugs/a-returning-neighbour-saved-a-hidden-stream.md) saves a stream alone. | The ledger's second limit shows that the restarted home cannot know of it. But the start could have waited, as in W1. |

Four of these six have no test yet, and nor have the restored parts of W9, W39 and W49.

### The count after the second review

An item counts as still Wrong if any part of it is. 8 are fixed, 10 are now a wait or a refusal, 4 tell nobody anything false, and 29 are still Wrong. None is proved as a whole.
Eight more marked lines were not among the 51: the six above, a steward that dies in a fade, and one storm's long overload.

## A third review

This part judges the claims and the removed marks since `304b185f`, when 40 lines were marked. It is model-reviewed, and its reviewer wrote none of the code and none of the claims.
The standard has one addition. An explicit requirement of the project's owner may rule out waiting or refusing, and each proof that needs one quotes it.

The reviewer read the changes, and ran small experiments of its own where it doubted a removal. It did not run the authors' tests again. So a removal that is not restored below was checked by reading.

### Accepted proofs

| case | why it holds | what rules out waiting and refusing |
| --- | --- | --- |
| [A successor after an old image has hidden a stop](the-ledgers-last-wrong-answers.md#what-is-left-an-old-image-that-hides-a-stop) | Every disk within reach is the same as after a plain power cut. | "No viewer waits for a dead replica", and "every request is answered within the promised 10 s". |
| W4, that two boxes both confirm a name | A box with an override cannot tell whether the first is dead. A later request with only that name could be either sender's. | Plain starts that wait for ever after `--trust-disk` "must not ship". |
| [W20, for news that is too far away](deadlines-for-cuts.md#what-no-design-avoids) | The victim must be chosen before the news can arrive. | The second promise. For news that is only a little way off: "Cut at once", and "The deadline beats the exact rank". |
| [W44, for a viewer that does not answer its stream](evidence-from-the-viewer.md#what-no-design-avoids) | Nothing comes back, whether or not it is reached. | "A viewer that ignores pings must still be served by default". |
| W45, for such viewers | Each of a router's scarce errors names one address, so the delay must grow with their number. Our 5 s for each, against 2 s, is a late but true report. | The same. |
| A router that calls such a viewer unreachable, and passes its stream | Its author compared it with a missing route, which the stream's own errors would give away. But a router that also drops the stream in silence does look the same. | The same. |
| A UDP viewer that stops its reports | It looks like one that is cut off. It keeps its rate. | The fifth promise. |
| W35, a dropped stream that is `active` after 30 idle seconds | Nothing shows a repair while it sends nothing, and a sender may send only while it is `active`. | The first promise. |
| [A slow hop that has not been seen quicker](riding-out-short-silences.md#a-hop-that-slows-down-both-ways) | Without a common clock, one round trip fits any split between the directions. | The first and second promises. |
| W32, the first losses beside a stopped relay | They are those of a sudden fade. | "It fails open, as today". |

**The first proof shows that two requirements conflict.** The owner also asks that a successor "must never undo an operator's stop or cap". After an old image, no design keeps both. Airfare serves the viewer, and the owner could choose the other way.
An old image is no crash or restart, so the fourth promise is kept.

### Nothing false, and no promise broken

| case | why |
| --- | --- |
| W13, a forgotten seat | The stalled stream uses no airtime, and the start gets a base layer that is really free. The same happens by design after 10 s, and that time is our own. |
| W20's nearer cases: a rival whose capacity is constant, and two streams with one home | A better design exists for these, so they are not proved. But the base layers do not all fit, and the promise then asks only for a deterministic rule. The second review doubted that a rule which depends on messages' delays is one. The proof now shows that every rule does, and the owner asks that ours "must stay deterministic" while the deadline comes first. The documents state it. |
| W28's rest | A link that carries nothing has no room for a base layer, and the stall follows. It has an unmarked line. |
| W43's first second, and its other packets | Only a stream's own packet shows the clash, and the report is as quick as for any other break. The other packets have no grant. |

### Claims that are rejected

| item | why the claim fails | design |
| --- | --- | --- |
| A dip at the end of a wait of ten minutes | The wait is not traced, and a refusal within 25 s is not ruled out. W18's doubt stands. | As for W18. |
| W22's rest, and slow stewards' optimum | Some speed is too slow for any design, but nothing shows that these are. | Pin all streams at once. |
| W25, a paused home | It gives every sender the patience of its longest route. In pauses of 1.3 s, a stream of one hop stalled at five moments of seven beside one of eight hops, and at one without it. The line now says so. | Give each stream its own patience. |
| W27's rest | The box in use still answers, and carries streams. A clone does not take its frames on every link. | Keep the box that carries streams. |
| W29's rest | A flood can cost base packets for those 0.2 s, and nobody is told. | Classify in tc where that is possible. |
| W35's rest | No requirement rules out a refusal, and a start that names its sender could be counted. | Either of those. |
| W38's rest | The 5 to 15 s are not proved. The proof for offloading that no counter shows holds only if no other relay sees the packets. | Compare the counts of neighbouring relays. |
| W40 | Its author says that it is no full proof. | A trial while both links are idle. |
| W44, for TCP from beyond a router | The proof calls that viewer mute. But the sender's retransmissions pass the home, and differ from a change of the way back. | Watch the sender's packets too. |
| W45, the return of a viewer that would answer its stream | A try would show its repair, with no error from a router. | Keep a rate for tries, as for other losses. |

### Marks that are restored

Again each was mended for its test's case, and the reviewer reproduced another. Each has a new expected failure.

| item | what is left |
| --- | --- |
| W9 | With the near sender taken out of its test, the overloads lasted 2.15, 2.31 and 2.49 s on five, six and seven hops. With no loss, all ended in time. A steward could cut to base layers when a busy guard falls silent. |
| W14 | The fix is a flood, which a relay in crowded air or short of processor time does not pass on. With six idle relays in earshot of one on the way round, two moments of eight overloaded the group for 2.6 s. With 16 ms for each event at the start's relay, two of ten did so for 2.7 s, and none without the loss. |
| W49 | An encrypted segment is known only by the suffix `.ts`. A range of one named `.m4s` was served as a seek in a plain file. Its author also notes that a remembered screen is assumed to go on with its last title. |
| A firewall that rejects pings | It must now reject our UDP too, as a rule for all unknown traffic does. On real relays, a TCP stream whose packets passed stalled within 3 s, and had not resumed 22 s later (one run). Its acknowledgements could have overruled the errors. |

### Two things that have no mark

A confirmed cap can give way to a later revision that conflicts with it, but only after more bad disks than [the ledger's bounds](../docs/ledger.md#why-it-is-safe) allow. Both cannot be in force, and the promises say so.

An overload that lasted 0.25 s too long in `fade-on-the-eighth-hop` has been listed with no mark since before the first review. [A later trial](trying-the-new-gate.md#the-runs-of-make-outside-that-failed) saw it twice more, each time with a pause of 1 s on the way. That looks like the proved limit of a relay that is paused while it holds the cut, but it was not traced.

### The 40 lines

13 were fixed, 5 became a wait or a refusal, 2 are proved, and 1 tells nobody anything false. The other 19 are still marked, most of them for fewer cases. With four new lines, 23 are marked. None of those describes the loss of a confirmed start, stop or cap.

### All 51 items

An item counts as still Wrong if any part of it is. 16 are fixed, 13 are a wait or a refusal, one is proved, 5 tell nobody anything false, and 16 are still Wrong.

| item | state | note |
| --- | --- | --- |
| W1, a returning neighbour saves a hidden stream | wait or refusal | Starts wait. |
| W2, caps after two overrides | wait or refusal | The cap is refused. |
| W3, two boxes' caps, and a spare's abandonment | wait or refusal | One box's cap waits or is refused, and the stream is only hidden. |
| W4, two boxes confirm one name | fixed | The earlier stream is renamed. That both can be confirmed is proved. |
| W5, a lone gateway's one disk | wait or refusal | It needs a second disk or consent. |
| W6, `conflict` after 404 | wait or refusal | The 404 waits for its commit. |
| W7, wrong runs of chaos | fixed | Its traced causes are. Chaos still has wrong runs, which other lines describe. |
| W8, a start beside a silent emulated rival | wait or refusal | It waits while beacons come. With none it is W40. |
| W9, a late report of a fall | still Wrong | Restored, where only a far sender can make room. |
| W10, deep falls during a roll call | fixed | It costs more cases of W20. |
| W11, 24 relays on two cores | still Wrong | |
| W12, ranks by wall clocks | fixed | |
| W13, a forgotten seat | nothing false | |
| W14, rivals that lose contact | still Wrong | Restored, for crowded air and slow relays. Proved where no path joins them. |
| W15, late cuts on eight hops | still Wrong | Only on links that fluctuate now. |
| W16, a refusal after a long silence | nothing false | |
| W17, a dip when the allocation changes | nothing false | |
| W18, a dip before a start that has waited | fixed | The wait now ends within 30 s. |
| W19, late cuts on slow routes | wait or refusal | Proved for admitted streams. |
| W20, a preemption in vain | proved | For far news. The nearer cases tell nobody anything false. |
| W21, a dip under a wobble's floor | nothing false | |
| W22, a slow steward | still Wrong | Only where it is the streams' home too. |
| W23, a late stall on slow hops | nothing false | Most of it is fixed. |
| W24, a rank lost in a power cut | fixed | A saved start is admitted at its rank. |
| W25, stalls beside a starved relay | still Wrong | Proved for a silence of 1.75 s, less the way home. |
| W26, repeated stalls on a slow route | wait or refusal | It stalls once, as `too_far`. |
| W27, a second box stalls streams | still Wrong | Only for a clone, or a box that was replaced in the last ten minutes. |
| W28, `preempted` before `stalled` | fixed | Where a radio's counters show the cut first, `preempted` is true. |
| W29, a flush of the firewall | still Wrong | For about 0.2 s now. |
| W30, a public address that was never routed | wait or refusal | It is refused until `mesh_prefixes` is set. |
| W31, no carrier, `rp_filter`, an old MAC address | fixed | Streams that cannot be counted are W35. |
| W32, downloads on a shared channel | still Wrong | Proved for the first losses beside a stopped relay. |
| W33, a flood that turns | fixed | |
| W34, a full collection of garbage | fixed | |
| W35, a firewall's drops | still Wrong | Only where neither its packets nor its viewer's answers are counted. |
| W36, an IPv6 sender behind a router | wait or refusal | It must give `source`. |
| W37, a weight under 1 | fixed | Only the gate's code holds weights now, and it splits offloaded packets. |
| W38, flow offloading | still Wrong | A flowtable is refused at once, and most other offloading within 15 s. |
| W39, a proxy that names no client | wait or refusal | The start must give `source` or `from`. |
| W40, rivals that cannot decode each other | still Wrong | Unless the operator names them. |
| W41, a fade behind a bridged radio | still Wrong | Mostly fixed between two relays. Proved for the first losses. |
| W42, a ceiling for each prefix | fixed | A household has one class, which no firewall rule chooses. |
| W43, a mark and a class | wait or refusal | The stream stalls as `unshaped`. |
| W44, a silent drop in a tail | still Wrong | Only for TCP from beyond a router. Proved for a viewer that does not answer its stream. |
| W45, mute viewers stall one by one | still Wrong | Only for the return of a viewer that would answer its stream. The rest is proved. |
| W46, a plain link with no figure | wait or refusal | The start is refused. |
| W47, a late start with no number | fixed | |
| W48, a cut behind a sender's queue | fixed | The sender falls to its base layer. |
| W49, a guessed base layer of 500 kbps | still Wrong | Restored, for encrypted segments. |
| W50, a change of title on a full path | fixed | |
| W51, a variant that is opened by itself | fixed | |

### The later lines

Ten of the 40 lines were not among the 51, and the last four rows are new. W7 had two lines.

| line | state | note |
| --- | --- | --- |
| A neighbour that is new to the home | wait or refusal | Starts wait. |
| A successor outlives a stop | proved | After a lost disk, none starts. |
| A household's cap after a lost disk | wait or refusal | The household keeps to its base layer. |
| A cap and a revision that conflict | fixed | |
| A storm's long overload | fixed | What is left of it is in W15's line. |
| Hops that slow down in both directions | fixed | Proved for a hop that has not been seen quicker. |
| A start on a route of 1.40 s | fixed | Its hops are measured again first. |
| A steward that dies in a fade | still Wrong | Only for a rival's far sender now. |
| Slow stewards' optimum | still Wrong | |
| A firewall that rejects pings | still Wrong | Restored, if it rejects our UDP too. |
| A dip at the end of a wait of ten minutes | still Wrong | It is newly listed, and older than these changes. |
| A modest household beside oversold minimums | still Wrong | It breaks the promise of an equal share, which the owner requires. |
| A household on the wrong link, or on none | still Wrong | The same, and its download is taken for a fade. |
| A sector's fade behind a tower's relay | still Wrong | The gateway shows a capacity that the sector does not have. |

## A fourth review

This part judges the claims and the removed marks since `8976c1ae`, when 23 lines were marked. It is model-reviewed by the standard of the third review, and its reviewer wrote none of the code, the tests or the claims.
Most proofs were judged as drafts, before anything was built on them.

### Proofs that hold

| case | why it holds | what it does not cover |
| --- | --- | --- |
| [W9, a report that is lost](ending-every-overload-in-time.md#a-lost-report-w9) | The same datagrams can be lost in steady air, where a cut misses the optimum. | Any time beyond the loss, one repeat of 0.1 s and the way to the sender. The draft claimed the whole length of the loss, which would have excused 0.3 s that we wasted. |
| A second fall that needs a preemption, before the first cut has arrived | To preempt ahead of it is wrong if it does not come. | More than 2 s from the second fall. |
| W40, a live rival that no path reaches for 23 s | It looks like a dead one. The owner's contract forbids refusing a start that fits, and requires an answer within 10 s. | A rival that some path does reach. |
| W40, the first losses beside a rival that cannot be decoded | It shows only while both send. A trial in advance looks safe in an idle mesh, but could hit the stream of a relay that is cut off. | How long the losses last, and their return. |
| W32, routing moves a stream onto a full channel | The packets move before any relay knows. The contract says that "routes belong to the mesh's routing daemon", which rules out holding the old one. | More than 2 s. |
| [A viewer whose packets go on regardless](a-streams-own-evidence.md#what-no-design-avoids), under a router's word that it is unreachable | A firewall that passes only the stream looks like a missing route to the viewer. | A case in which an error quotes the stream's own packets. |
| W35, a firewall that drops only some of the packets that fit a start | Nothing in the start says which are the stream's. | A stream whose packets are all dropped, however small. |
| The end of a UDP viewer's reports, if its sender is beyond a router | They may have taken another way back. | A sender that slows down too. |
| [W38, offloading that no counter shows](remembering-classes.md#what-no-design-avoids) | It looks like an idle sender on a device that counts its own framing. | Packets that a relay next door sees. |
| W27, a snapshot of a running machine's memory | The two boxes are the same in every bit. | A clone of the disk. |

### Findings that hold

| case | why |
| --- | --- |
| A dip at the end of a wait of ten minutes | The wait is proved: a dead replica may have the start's confirmed stop, or the confirmed start. When it ends, a start is judged, which is a change of demand, and every design makes room before the first packet. This covers only a dip that the answer follows within 3 s. |
| A stream gives way for a lower rank that cannot be stopped in time | The base layers do not all fit, the rule is stated, and the owner puts the deadline before the exact rank. A stand-in that acts although the first steward was in time hears the same as if that had died. |
| The name moves to the box that an admitted stream needs | One of two boxes under a name stands by, which is a clear refusal. One of two sets of admitted streams must then stall, and this stall ends in seconds. |
| New lines of late stalls, late starts and slow recoveries | Each is a wait or a late but true report, and the times are our own. |
| A new connection in the 0.2 s after a flush | It is treated as any traffic with no grant, and so costs no other stream a base packet. |

### What the neighbouring cases showed

The reviewer tried cases of its own for six of the fixes, and read the others. Five of those six were incomplete at first, and their authors were told at once.

| fix | the reviewer's cases | result |
| --- | --- | --- |
| Oversold minimums | 100 random trees in the fluid model, with weights, late arrivals and fades | None failed. |
| W49 | Two titles that differ only in their URLs' queries | Three of four were booked at 500 kbps. That has been mended. |
| W27 | An idle link fades beside a stray box | 44 of 48 runs stalled. That has been mended, and 128 further stories stall nothing. |
| W44 | Five kinds of player, on real relays | One that reconnects every 4 s never stalled. It now does, after about 10 s. |
| Households on the wrong link | 64 cases with up to six of them | Three failed. The line keeps its mark, and says what is left. |
| The deadlines of cuts | 120 fresh seeds of each of five faults | Two deaths of a steward were still late, and one stream was newly preempted for nothing, with no fault. After the repair, 340 fresh runs were clean. Its author then found a late one in about 570, so the line is marked again. |

A later change stopped the repeats of W9 in crowded air. The reviewer measured 2.2 and 2.3 s there, against 1.7 and 1.9 s with no crowd, so that line is marked again too.
A last sweep of 260 fresh runs found three late cuts. Two were preemptions that a live but distant steward made 0.06 s too late, as it had before these changes, and they join the dying steward's line. The third passed before them, and is a new line: a raise that crossed a slight fall was taken back after 2.18 s. It is not traced, and may only have met other losses.
W29, W35, W38, W45, the rejecting firewall and the tower's fade were checked only by reading the code and their authors' tests.

### The 23 lines

Twelve have lost their marks: 11 are fixed or have become a wait or a refusal, apart from any proved part, and one tells nobody anything false. The other 11 are still Wrong, nearly all for fewer cases. They are now in ten lines. With one new line, 11 are marked, and none of those describes the loss of a confirmed change.

| line | state | note |
| --- | --- | --- |
| W15, a deep fall after a slight one | fixed | Proved where the second fall needs a preemption. |
| W27, a second box | fixed | The name still moves once for a stream that needs the other box. |
| W29, a flush of the firewall | fixed | A relay with no eBPF stalls its streams instead. |
| W35, drops that could not be counted | fixed, or a refusal | A relay that may not count is no stream's first or last. |
| W38, offloading with no flowtable | fixed | It is found in about 3 s. Proved where no counter shows it. |
| W44, TCP from beyond a router | fixed | |
| W45, the return of a viewer that answers its stream | fixed | |
| W49, a guessed base layer | fixed, or a refusal | |
| A firewall that rejects all our questions | fixed | Proved for a viewer that only reports. |
| A modest household beside oversold minimums | fixed | A download that comes to want less waits for up to 25 s. |
| A sector's fade behind a tower's relay | fixed | |
| A dip at the end of a wait of ten minutes | nothing false | Chaos still calls it wrong. |
| W9, a lost report | still Wrong | Only at a relay that is in crowded air or falls behind. The rest is fixed or proved. |
| W11, 24 relays on two cores | still Wrong | It has been traced to late preemptions, and shares W22's line. |
| W14, rivals that lose contact | still Wrong | Only with a way round of about nine slow hops. |
| W22, a slow home and steward | still Wrong | For preemptions, and for the upper layers of senders that follow server-sent events. |
| W25, stalls beside a starved relay | still Wrong | From about 12 ms for every event, where it was 8. |
| W32, downloads on a shared channel | still Wrong | For a radio that claims too much, and for repeated losses beside a stopped relay. |
| W40, rivals that cannot decode each other | still Wrong | For the losses that return when a capacity is tried again. |
| W41, a fade behind a bridged radio | still Wrong | Most take 1 to 3 s, where a hub's took 5 to 25. |
| A steward that dies in a fade | still Wrong | Only if every sender is five or more slow hops away. A distant steward that lives can be 0.06 s late too. |
| Slow stewards' optimum | still Wrong | Under a hundredth of a core, where it was a fiftieth. |
| A household on the wrong link | still Wrong | If it answers no ping, and in two rarer cases. |
| A raise that crosses a slight fall | Wrong, and new | It was seen in one run. |
| Stalls at a busy gateway when a hub restarts | withdrawn | It was marked for a short time. [The measuring script had paused the senders](a-gateway-that-recovers-in-time.md#two-things-that-the-runs-found), and eight restarts without that pause were clean. |

## A fifth review

This part judges the claims and the removed marks since `cb7cfd6a`, when 12 lines were marked. It is model-reviewed by the standard of the third review, and its reviewer wrote none of the claims, and none of the code that they are about.

### Two proofs of a size

Both show that every design has some limit. Such a proof excuses only what lies beyond the limit of the best design, and not what lies beyond ours.

| claim | what holds | what does not |
| --- | --- | --- |
| [A relay that slows down after it has admitted its streams](a-least-speed.md#what-failed) | It is late by the time of one event, as a paused relay is. | Lateness that grows with its streams or its neighbours. A least speed that we state ourselves lifts no mark. Its author withdrew the claim. |
| [A shaper's burst that outlasts a trial](trying-unknown-air.md#what-no-design-avoids) | A burst that outlasts 30 s at the link's figure, which is about 70 MB at 20 Mbps. | A burst of between 2 MB and that, which a longer trial would find. |

### Findings

| case | verdict |
| --- | --- |
| A start is preempted just as its home admits it. | Nothing false. The base layers do not all fit, and the rule is stated. In the four saved runs it had its base layer within 2.8 s. This needed [a new excuse in the judge](changed-tests-of-4.0.md#five-new-excuses-in-the-judge-of-chaos). |
| A misfiled household takes from the others until it is found. | A wait, where it is found. A fade and an uncounted flow look the same until the gate tries them. |
| A call loses packets beside a booked meeting, or on a faded uplink whose gate keeps being paused. | Nothing false. A booking comes before equal shares, as its page says, and that call needed about all of its share. An upload has crossed its link before the gate sees it. |
| A false figure with `learn = false` | Accepted, since the operator has told the relay not to measure. |
| A false figure on a Wi-Fi card, or beside a router with no relay | Rejected. Nobody has asked for that, and steps would be a design. |
| An unfound household leaves the others as they would be with no shaper. | Rejected. That is not always so, and they are promised an equal share. |

### What the reviewer's own cases showed

Only the third row measured a real machine. The others used the authors' models and stand-ins, or the simulator.

| fix | cases | result |
| --- | --- | --- |
| Trains that find misfiled households | 60, with up to six that answer no ping | Behind a queue of 50 ms, or with `learn = false`, no case had them all found. In one case the listed households got 535 kbps, against 2,400 with no shaper. |
| The same, after its repair | 60 fresh and harder ones | In 20, a household was still unfound after 120 s, and in three the others were clearly worse off than with no shaper. The mark was restored. |
| A relay that measures its processor | A real process beside 30 busy loops | While nearly idle it read 0.63 of a core, and could get 0.03. That case stays marked. A quota is now read. |
| Trials with padding | 60 lasting fades | Ten lost packets again after the first 8 s. After a repair seven do, of which six are on a Wi-Fi card, and the other lost one packet. |
| The deadlines of cuts | 70 fresh seeds of each of five faults, and 120 more deaths of a steward | No overload was late, and one stream gave way out of rank. Its author then aimed a sweep at far senders, and five of 80 second falls were late. One is traced, and the line is marked again. The other four may be the proved limit, but nobody has shown that. |
| A seat at a booked meeting | Reading, and one race that was run | A seat could undo a cap that could not be read, or a cap or stop that crossed it. Both were mended within minutes. |

### The 12 lines

Two are fixed, and one is fixed or tells nobody anything false. The other nine are still Wrong, most of them for fewer cases, and are now in six lines. **Three lines became one by merging, and a fourth was folded into another, so the count falls by more than was fixed.** With three new lines, nine are marked. None describes the loss of a confirmed change.

| line | state | note |
| --- | --- | --- |
| W9, a lost report in a crowd | fixed | A steward that is itself slow is in the line of slow relays. |
| A raise that crosses a slight fall | fixed | Its cause was a report that was not repeated. |
| A needless preemption in chaos | fixed, or nothing false | One of its five seeds was a stale reading. |
| W14, rivals that lose contact | still Wrong | It had hidden a worse case. An overload can last 9 s where the guard is not the steward, and the way round is long. |
| A steward that is dead or far | still Wrong | Only for a deep fall after a slight one. |
| W11 and W22, slow relays preempt late | still Wrong | A relay that knows it is slow now refuses starts. This and the next two share a line. |
| W25, stalls beside a starved relay | still Wrong | |
| Slow stewards' optimum | still Wrong | Only if every possible steward has slowed down. |
| W32, the first downloads | still Wrong | They now rise in steps, on most bridged radios. |
| A household on the wrong link | still Wrong | If it answers no ping, behind a queue that is short and jittery, or overflowing. |
| W40, a capacity that is tried again | still Wrong | On a Wi-Fi card, behind a very short queue or a large burst, and now and then beside a hidden rival. It shares the next line. |
| W41, a fade behind a bridged radio | still Wrong | Its first losses are as long as before. |
| A needless preemption on real relays | Wrong, and new | It was seen once, and is not traced. |
| Rivals that come into earshot again | Wrong, and new | [Chaos found it](nineteen-wrong-runs.md) in one run of 5,040. It is older than these changes. |
| A late receipt for a wobble | Wrong, and new | Likewise one run. That seed passes at `cb7cfd6a`, so these changes may have caused it. |
