# Preemption is a state, and nothing about it is saved

**The problem.** Preemption was final, and decided in haste on a view that could be a second old. A dip of 0.12 s ended a film. On a chain of six relays a small
stream that fitted was preempted in 14 of 36 identical trials, because a large one above it, which could not fit anyway, was counted against it. And since the
verdict was final it had to be saved, which brought pledges, reprieves, second tries, and a sender that went on until the disk had answered. Five of
the fifteen known limits came from that.

**The rule.** Go down the admitted streams in rank order, and run each that fits beside those already running. That is a function of the admitted streams and
the air, so it can be worked out again at any time. What is hard is that no relay sees all of a stream's groups.

| design | served | outages a stream-minute | why not |
| --- | --- | --- | --- |
| final, as before | 0.930 on the reference `storm`, 0.923 on `rough` | 0.07, 0.11 | It broke `resume` 29 and 63 times. |
| **each group judges every seat, and a stream that any group shuts out contends nowhere** | 0.979, 0.990 | 0.14, 0.15 | chosen |
| A preempted stream closes its path, and its home tries again from time to time. | | | Not built. Each try must either evict others to find out, or wait behind the try before it, and the fourth in a queue misses its 10 s. |

Two simpler rules were built ([the script](experiments/preemption_rules.py), at `a7a1af6`), and run on a `storm` of 120 relays and 90 streams, seed 41.

| rule | served | outages a stream-minute |
| --- | --- | --- |
| **ours** | 0.905 | 0.47 |
| A stream that does not fit takes its room all the same, so that all below it go too. | 0.902 | 0.49 |
| A preempted stream goes on contending in the groups that have room for it. | 0.895 | 0.42 |

We expected both to break `resume` at once. Neither did on that valley, nor in 300 chaos runs. Each does fail a case that is built for it, in
`tests/protocol/test_rule_of_preemption.py`. So random tests say little about the rule, and the kernel has properties of its own.

The first has one merit: it is monotonic, so guards whose views differ still evict enough. Ours can be 0.36 s later, if one guard learns of a fade and of a withdrawal in
the other order than its rival. We took the streams that it saves.

## One mechanism for five

A break, a preemption, a refusal and a start's turn are now one `Obstacle`, which floods along the path in both directions, as limits already did. The two that
silence a sender are a cut to no layers, with the kernel's usual latch. A flow is no longer closed and opened again when it stalls. So it comes back without a trip to its home:

| seconds from a relay's restart to the stream's return, on 7 hops | home | the five between | last but one | last |
| --- | --- | --- | --- | --- |
| before | 3.9 | 3.0 to 4.5 | 2.5 to 3.3 | 2.1 to 3.6 |
| now | 3.5 to 3.6 | 2.1 to 2.7 | 2.3 to 2.8 | 2.1 to 2.7 |

A round trip there is 2.2 s. A home still needs 1.3 s more than that, to catch up with its witnesses first.

## Wrong guesses

| we thought | but | so |
| --- | --- | --- |
| A newcomer can rank last for its first seconds, and be stalled if a fade catches it. | A stream may never be stalled on a whole route. | It is always judged at its rank. It counts against *others* only once it has settled, or if the air has worsened. |
| A running stream that a guard has never seen shows that the air has worsened. | Every relay that turns busy sees such streams, and a start across a partition need not be running yet. | [The relay that regains a neighbour says so.](what-chaos-found.md#a-stream-was-preempted-though-nothing-had-changed) |
| A stream's old and new paths can be judged as two streams. | After a change of route the old one preempted the new (3 of 1,800 chaos runs). | Each path is judged alone, and the larger counts against lesser streams. |
| Doubts need only be reported while a sender counts on the hop. | A stall cleared them, and the stream came back across a dead relay on its old report. | Nothing more is confirmed across a hop that is in doubt. |
| The last relay can take its hold once. | After a short stall it kept a hold of one layer for good, and the stream with it (51% of the optimum). | It takes all layers whenever it is asked for any. |
| A start that cannot be saved can keep a seat, and be admitted whenever the disk allows. | The air may have faded by then, and it would be squeezed in. | It stays an applicant until it is saved, and a refusal after that waits for its removal to be saved. |
| A start that was saved just before a crash should be answered once it runs again. | That is an admission into whatever air there is by then (1 of 400 chaos runs). | It was admitted when it was saved, and is answered as a stalled stream. |

## A fade behind a pause

With a relay paused for 1 s on 8 hops, a cut reached its sender after 2.07 s, and can take 2.4 s. The cut has no other way home. Only a doubt gets there sooner, at 1.8 s, and to act on it by 2 s the home could not
wait for the all-clear, which takes 0.36 s. So every lost heartbeat would drop a viewer to the base layer: at a loss of 1%, once in 35 s for each such hop. We did not do that. The group is not
overloaded meanwhile, for a paused relay forwards nothing, and the guard thins the stream as soon as it runs. The test now checks that.
