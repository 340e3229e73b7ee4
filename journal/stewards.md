# Stewards: the design of their faults

## The problem

On 600 real relays the core of 1.1.0 took 1.7% of a processor for each relay and gave a picture of 0.956. On 1,000 it filled 32 cores, and with 3,000 streams it served 1%.
Every relay in earshot read every fact and planned for every stream. A prototype ([experiments/stewards](experiments/stewards)) showed that one reader for each fact
receives a thirteenth of the datagrams and gains two points. It had a precomputed election and handled no faults. This entry is about how those were designed.
[checking-the-stewards.md](checking-the-stewards.md) has the model checks.

## What happens to streams when a steward dies

| option | why not, or why |
| --- | --- |
| Grants are leases, as the prototype's notes proposed | A lease must outlast a period, a round trip of up to 2 s and a retry: about 4.5 s. That is too long for the 2 s of a fade, so guards would have to cut anyway. A restarted relay would have to wait it out, against an aim of 3 s. It also costs traffic in still air. |
| A deputy that reads the same mail | It doubles the readers, and two faults at once defeat it. |
| Base layers stay with the old link state, and stewards share only upper layers | It keeps all the machinery for silence and seats, and every neighbour still reads every start. |
| **Freeze** | An offer has two numbers: what a sender may rise to, and what it must fall to. With no steward the first is 0 and the second unchanged. Nothing needs a clock, and nobody loses a layer. |

None of the first three was built. They were rejected on these sums.

## How two stewards are kept from the same air

The prototype had each link report to the most senior steward among its rivals'. That needs every link to know its rivals' stewards, freshly, so it needs a round among neighbours after all.
We dropped seniority from safety. A steward needs all relays in earshot of its own links as members, whoever else they obey. Seniority only says who plans a shared group.

A member must be able to leave without consent, since its steward may be dead. Ballots as in Paxos would make that safe in one round trip, but a restart loses a relay's highest ballot.
A roll call after each change needs no saved state, and the same call shows that rivals are alive before a start. So there is one mechanism for both.

## Who tells a steward of a stream

| option | why not, or why |
| --- | --- |
| One relay reports the whole path, as in the prototype | If that relay alone loses the steward, the steward believes that the other links are empty. |
| Each guard reports its link, and gets its own grant | It would have kept the old chain of reservations unchanged. But a swap of layers would take about 16 hops on `evening`, against 6. |
| **Every member claims the flow, and one contact gets the permit** | A dead guard's link is still claimed by its receiver, so covering a silent relay and keeping an orphan's seat need no rule of their own. |

## What the tests found

The first version passed 1,220 of 1,439 quick protocol tests. About half of the failures read the old core's insides. The rest led to these changes.

| found | change |
| --- | --- |
| A fade at the start of a total loss was cut after 3.5 to 4.1 s. | An unacknowledged urgent letter is flooded. It now takes under 2 s, also on the long slow detour on which the old core takes 2.14 s. |
| A sought relay kept its dead route, and a start beside it took 8 s. | Routes carry the number of the search, and the freshest wins, as in DSDV. |
| Two links that only hear each other shared one steward, so after a loss one side knew nothing of the other. | A steward's reach counts links only. In a crowd that made a steward of every link, each reading everything, so a relay that hears six others may still choose one of them. |
| On a flat mesh of 144 relays, all took office at once: 184 terms before the first stream. | The waits before an election differ. With a first form of that there were 33 terms. |
| On that mesh the picture was 0.79 (28 s of seed 1). A reach of 3 or 4 gave 0.74 and 0.73. With no cuts by guards it was 0.94. | Guards had cut a whole layer for every fall of 2% whose answer could not come in time. They now cut only the excess over the last known load, and ask only their own steward: 0.93. |
| A restarted relay dropped its debt because its partner remembered the seats, but the partner was no member of the rival's zone. | The partner gives its figure to the restarted relay, which owes that. |

## Wrong guesses

- Making a steward's reach outlast a longer route let a relay keep, as its own steward, one to which it had no route at all. Its flows then needed no owner's permit, and a start was squeezed in. A flow now offers nothing unless its owner's stamp is on it.
- For neighbours that come and go we first limited the wait to 2 s, and stopped joining their zones again. Where a conflict passes from one pair of ends to the next every 0.1 s, that overloaded 3 runs of 20. The cause of the waits was that routes and announcements were withdrawn at each gap. They now stand for 2 s.
- A first batch of 120 chaos runs passed, because it had run the old core: the lab passed the old policy, which selects it.
