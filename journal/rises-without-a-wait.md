# Rises without a wait

**The problem.** A stream that does not borrow waited a second before each rise, so that the radios near it could slow their other traffic. [On 1,000 real relays](where-the-time-goes.md), that was the whole gap between a picture of 0.958 and one of 0.981.
A stream at its base layer has no utility, so 50 starts a second that each spend a second there cost 3,000 streams 1.7%. Raises after fades and stops cost the rest.

A tenth of the airtime could always be taken at once, since that queues for only 60 ms. But each radio spent it, when a flow opened. A radio does not know which layers a flow will get, so it charged the top layer, for 3 s, to half of its share of a budget that it split with its neighbours. Hardly any top layer fitted, and no raise had a budget at all.

| option | verdict |
| --- | --- |
| No wait where no other traffic has been seen lately | Not built. A download that begins in that second would cost base packets. |
| Fences keep some airtime back for rises | Not built. It would cost downloads about 7% of the spare airtime, and a page half of its first burst. |
| Count only a group's net rise | Not built. Fences take up freed airtime at once, so a stop pays for no later start. |
| **The steward spends the tenth** | Built. It knows each group, and the layers that it reserves. A permit says how many of them need no wait, and the home takes the least of its zones' figures. |

A rise counts until the steward has heard that its sender has it, and then for the way to the last guard and a second more. Upper layers may take 0.08, which leaves the rest to base layers. Where no fence stands yet, a start still waits.

| picture | before | after | with no fences |
| --- | --- | --- | --- |
| a quiet village of `peak`, simulated | 0.958 | 0.980 | |
| its busiest village, simulated | | 0.952 | 0.957 |
| `evening` with 100 relays and seed 8201, simulated | 0.958 | 0.969 | |
| `peak` on 1,000 real relays | 0.958 | 0.972 | 0.981 |

Each is one run, with this change alone but for the last, which also had a few other changes. The mean start in the rush waited 0.29 s for fences, in place of 0.41 s.

**It is about a tenth, and not a bound.** A second reader found 0.14 on hops of 150 ms, and 0.13 after a steward's crash. Counting the way to the last guard, and giving a new steward nothing for a second, left 0.11 and 0.13.
On a real kernel, five waves of three to eight starts beside 20 downloads lost no base packet. Their worst delay was 35 ms, against 99 ms before.

**What is left.** On hops of 150 ms a start still waits its second, because the hops' word that their fences stand is too old by then. Fences that rise when a flow opens would end that. The busiest village loses 4% even with no fences, which we have not traced.
