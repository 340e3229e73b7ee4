# The optimum among crowds

**The problem.** With no fault, crowds of 40 to 250 streams stayed far under the optimum: [like streams across several zones](bugs/a-crowd-lost-its-upper-layers.md), [streams whose caps were lifted](bugs/lifted-caps-left-viewers-at-base.md) and [a heavy stream among light ones](bugs/a-heavy-stream-stayed-at-base.md).
Chaos had not seen it, because its meshes have few streams and its trunks have no ties, caps or late starts. Seeds from 70000000000 now draw such crowds. Every figure below is from the simulator.

## Could a mechanism be deleted?

| the old code | lowest of 24 small meshes | runs under 95% | of 12 crowds, under 95% |
| --- | --- | --- | --- |
| everything | 99.7% | 0 | 4 |
| no bargains | 93.0% | 1 | 1 |
| no bargains or searches | 80.4% | 6 | 6 |

Small meshes need both, but bargains harmed crowds. A rule that no change may lower utility was not measured. It could not mend the cases in which nothing changes.

## The rules

No single rule was enough. Each answers a failure that was seen without it.

1. **A crowd bargains only for streams that stand out**, with over twice the utility of the 33rd.
2. **A layer's reach counts all the other streams at their base layers.** We first took this for the whole cause of the heavy stream's trouble, but three runs failed just as before with it.
3. **The rest of a crowd counts less its other zones' prices.** Each zone had charged a heavy stream for the same displaced viewers.
4. **A new cap counts as a change**, as a start does. A zone had never offered a declined layer again.
5. **The beam must beat a greedy choice.** With 300 streams on one link, the beam alone stayed at 88%.
6. **In still air, prices count all the layers that a cap allows.** Two full zones had hidden the demand from each other, so their prices hardly rose, and one run stayed at 87.6%.
7. **In still air, ties go by rank, and a layer that another zone took back waits 1 s.** Without this, rule 1 made two zones exchange a layer endlessly, with 297 switches in a minute.
8. **In still air, a zone offers the airtime that it has left over, at any price.** Rule 6 brings the price of like streams to exactly what their next layer is worth. Two zones that both had room then each waited for the other to offer it, and three chains of ten rested at 95.2%. They now reach 100%.
9. **A crowd whose single layers matter follows its pool's advice.** Where base layers nearly fill a row of zones, one large layer in one zone may have to make way for seven small ones that cross several. After rule 1 nothing found that exchange, and one run of 16 stayed at 90.9%. It now reaches 98.1%, and the lowest of 30 fresh runs with 40 to 150 streams is 98.1%.

With rules 1 to 7, the lowest of 24 runs with fresh seeds and 30 to 250 streams rose from 26.9% to 99.9%.

## What the first 600 crowds of chaos found

Six missed the optimum. One was the generator's fault, since the audit judged a steady state before a revision by the later weights.

| seed | share | cause | rule |
| --- | --- | --- | --- |
| 70000001386 | 91.5% | Rule 6 counted a heavy layer that fitted nowhere, so prices rose towards its worth. | Prices leave out the layers that are bargained for. |
| 70000001405 | 58.6% | A large zone plans for a shortlist. When that had 32 streams, they were taken for all, and bargained for. | Who stands out is judged among all of a zone's streams. |
| 70000001221 | 94.6% | After a bargain, two zones each swapped a layer in for a gain of 1%, and each counted all of its utility. | Only a bargain swaps in a layer that is bargained for. |
| 70000001550 | 80% | Two zones with room each charged the other's price, which was over the layer's worth. | Other zones' prices count for at most 90% of a layer that they allow. |

That last rule did not mend its seed. The run also needs an exchange across three zones that gains nothing in any one of them, which only a pool can find, and its zones had over the 100 streams that a pool took. Two of 37 nearly full rows with 160 or 250 streams stayed at 93.8% and 94.6% for the same reason. A zone with few groups now states up to 400 streams, and those three runs reach at least 99.4%. Larger zones with room for only a few layers still rest on prices.

A second batch found two more. In 70000001209, which was our own regression, a zone of over 400 streams followed the advice that it had for only some of them, and its heavy stream stayed at its base layer. A crowd now follows advice only if all its streams have some. In 70000001441, a search swapped 26 like streams after 30 s, because they seemed to pay different prices elsewhere. In settled air, a search must now gain utility in its own zone.

## What is left

Five of those 1,500 crowds still miss the optimum, and are not traced. The first is an expected failure in `tests/lab/chaos/test_chaos.py`.

| seed | streams | share |
| --- | --- | --- |
| 70000001695 | 139 | 94.5% |
| 70000002274 | 148 | 94.8% |
| 70000002186 | 709 | 90.7% |
| 70000002262 | 782 | 94.7% |
| 70000002335 | 866 | 93.5% |

## What it costs

Zones hear of each other's prices in steps, so like streams can seem to pay different prices for a while, and are then swapped for no gain. In the first 12 s of still air, utility among 80 like streams on three zones has dipped to 0 for a moment. That is before the optimum is due.
