# Checking the stewards' rules of safety

**The problem.** The rules by which stewards share the air were designed on paper. They allow a relay to leave any zone at any time without telling anyone, and they claim to need no clock.
The first version passed most of the protocol's tests at once, but those tests seldom have two stewards on one channel. So the rules were attacked three times: on paper, in models, and on whole relays.
[docs/lab.md](../docs/lab.md#verification) says what is checked now.

## Why the rules work

Suppose that a group is overloaded. Each of its flows rose by a permit from the owner of its link, after a roll call. Take the steward whose call was the latest.
Every other link had an end answer that call as a member, in the same era in which that end passed on its flow's offer, or in a later one.
So each flow either was counted by that steward's books when the end joined, or needed that steward's permit to rise. That steward therefore saw the whole group, and would not have let it overfill.

The argument needs three things that the first rules lacked: the steward must know all the group's conflicts, it must know each end's era from the path itself, and it must never forget.

## Counterexamples

The links are aA, bB and cC, each with its own steward.

| found | what happens | the mend |
| --- | --- | --- |
| on paper, then in `zones` | A hears b, B hears c, and C hears a. No steward's members hear the conflict between the other two links, so all three flows rise. It needs no fault. | The far end of a member's link sends its card too. |
| on paper, then in `zones` | New stamps overtake the news of a new era or owner, and the steward reserves on an old roll call. | A claim carries its era and its owner. |
| on paper, then in `zones` | A and B restart unheard. Each lead lists only its guard, whose era has not changed. | On an owned link, a lead must list both ends. |
| on paper, in `zones`, and on relays | B leaves a's zone unheard, and bB rises. Then b picks another steward. The old one owns no link of the group, and permits aA. | A steward tests a link's groups for the rest of its term. |
| on paper, in `zones`, and on relays | The same, but b and B fall silent, and after 3.5 s the old steward frees their air. | Upper layers beside a lost link wait the 20 s of the proved limit, on other zones' links too. |
| on paper, then in `zones` | A void reservation is renewed with no test, since the flow "holds that air already". It is only an upper bound, and a rival is using the air. | The commit rule always tests the fit. |
| on paper | A hop adds its stamp to a route whose zone is already marked as having a contact. | A hop offers nothing unless the contact has its stamp. |
| on paper | A restarted hop promises nothing while its sender still sends. | A new hop starts from the promise upstream. |
| on paper | A contact answers a permit for three layers with a promise of one, and the offer downstream then rises. | The standing permit counts. |
| in `books` | The same, but the steward has meanwhile sent a lower permit, which has not arrived. It needs no fault. | The last permit that the contact has seen counts too. |
| on paper, then in `books` | A new contact upstream lets the sender rise, and leaves. The old contact's stale lead says 0. | What a tenure held stands until a later permit is answered. |
| in `books` | A contact restarts unheard. Its stale lead hides the claim of a member that joins later. | A rule was deleted: that a lead overrides other claims on its links. |
| in `books` | A contact's tenure ends while its offer is on its way upstream, and the earlier contact answers 0. | A flow has one bound, over all its tenures and unlisted claims. |
| in `books` | A member stamps a stopped flow anew and leaves. The sender rises. The steward joins downstream, with the old stamp from an old `Open`. The late stamp then seems to show that the sender has stopped. | Only a stamp at or after the contact shows that. |

The five in `books` were bugs in the written code, with traces of 6 to 11 steps. Both bugs of forgetting reproduced on whole relays with their real timers.

**A needless rule.** Once ownership lasts for the term, a relay that picks another steward need not begin a new era: `zones` passed without that rule in 1.2 million states, with two links, three stewards and three faults.
The rule stays, because the relay must stamp its flows anew anyway, and the same line does both.

## Ways of modelling

| way | result |
| --- | --- |
| Restating the rules in the model | It confirmed the counterexamples of membership in seconds, but cannot notice a mistake in the code. `zones` still does this for eras and ownership. |
| Asking the real roll and commit rule, with the answers cached | About 10,000 states a second, as before. The first adapter sent a letter from the "silent" relay, so partners never covered for anyone. Only a surviving mutant showed that. |
| Running the real objects, each state reached by replaying its events, and each step cached | 15,000 to 40,000 states a second, since a relay has few states however many worlds it is in. It found all five bugs in the books. |
| Renaming eras by their age | A wrong guess: it was meant to merge most states, and saved 9 to 13% at two faults. |
| Each steward's permit as a move of its own | Three links and one fault did not finish in 60 s. With all of a flow's permits in one move it has 4,800 states. Separate permits are kept for two links. |
| Three relays with any two faults in `books` | One such case passed, in 8.5 million states and 300 s. That is too slow to keep. Two relays with any three faults did not finish in 400 s. |

The random adversary found nothing, even before the two bugs of forgetting were mended: a run has about 12 raises, and those bugs need several particular faults in order.
Scripts of the models' traces found both at once. The adversary is therefore weak evidence by itself, and is kept for what the models leave out.
