# Which wrong answers no design avoids

Nine of the 51 items that [the known issues](../docs/known-issues.md) marked **Wrong** at `017e4e53` had been called unavoidable. This page judges those and six more. It is model-reviewed, by a model that wrote none of the code and none of the claims. W numbers count the marked items in order.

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
