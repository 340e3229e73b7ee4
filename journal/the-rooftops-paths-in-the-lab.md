# The rooftop's paths in the lab

**The problem.** Nearly all our evidence comes from the simulator, and the simulator gave relays a kinder world than Linux does.
A destination was a relay's name, so the last hop took a short cut that no rooftop can take. Both ends of a link measured the same
capacity. Computing took no time. Each difference hid a bug that a rooftop would have met at once.

**Addresses.** A stream now goes to `c.lan`, the household behind relay `c`. Real IP addresses were the other choice. They need a table
wherever a person reads or types a destination, and the relay treats both as opaque text, so we took the suffix. Its one cost is that a
scenario's relay ids may have 60 characters, not 64. On the first run with addresses, two existing tests failed: `airfare why` lost its
explanation at the last relay, and one admission deadline had left out the round trip to that relay.

**Processors.** The aim was for a relay with much to do to run late, in a run that still repeats exactly.

| what is charged for | repeats exactly | shows work that makes no output | cost |
| --- | --- | --- | --- |
| measured processor time | no | yes | not built |
| inputs, polls and outputs | yes | no | next to nothing |
| counters placed in the protocol | yes | only where someone thought of it | not built: it puts the lab into the product |
| Python's function calls, through `sys.setprofile` | nearly: caches and the order of sets can move the count | yes | several times slower |

We kept the second for chaos, where a seed must replay, and the last for directed tests. With calls counted, the longest poll of the old
home after a pause of 1.5 s was 117,000 calls for 175 streams, 233,000 for 350 and 513,000 for 700. We expected a square, and at these
sizes it is hardly more than a line. What matters is that it was *one poll*: once that outlasts a silence, the relay takes its own work for
another pause, and starts again. At 4 µs a call, none of the 700 streams ever came back; at 2 µs, all did. So the test does not need
3,500 streams. It has 350 on a processor ten times slower, and takes about two seconds. A small test has a blind side, though. Once it passed, the full 3,500 came back at 0.5 µs a call but
never at 1.5 µs: one step still visited every flow when the neighbour came alive, and that took 1.4 s.

A slow processor is delay, and the promises about time allow 180 ms a hop. Where chaos holds slow relays to every promise, it therefore
cuts a poll off at 20 ms and lets a datagram fly for at most 140 ms. Longer polls are drawn only where time is not judged.

**Neighbours that are found late** could have been a hazard in which the radio hides them. The audit would then have needed an excuse
for it. Holding the links at capacity 0 until they are "found" gives the relay the same view, and stays within the faults that [the promises](../docs/promises.md) cover, so every
promise is still judged.

## The audit and the stricter promises

`resume` asks about the worst of a window that slides. The audit works it out as a step function, like everything else, so that no
instant between samples goes unjudged. The strict `optimum` needs one solution for each calm, not one for each second, so chaos
now judges every calm; a quick bound is tightened only when a run falls short of it. The whole audit is 3 to 4% of a chaos run. The
protocol is over 80%, so the lab has little left to save.

One mistake: a start that is refused at the very instant it is sent wanted air for no time at all, and so its own base layer was left
out of `refusal`. Hand-made records had always given a start half a second. The protocol's own tests caught it.

## Three rare failures of chaos

Each failed once in tens of thousands of runs, and is now a short test in `tests/protocol/test_hard_cases.py`.

| broken | how |
| --- | --- |
| `stale`, by 0.16 s | The destination of 7 hops crashed. Its neighbour was partitioned for 0.16 s, just as it sent the news, so every copy was lost. |
| `refusal` | The route flapped four times between 4 hops and 8, and the start's time ran out with room on both. |
| `stall` | At 5% loss, two heartbeats and all three answers to a probe were lost in a row, and a live neighbour was given up. |

## What the wider chaos found in the new core

About three runs in ten now preempt a stream, and two in ten bring one back. Some 8,500 runs, made while the core was still being mended, found these.

| broken | how |
| --- | --- |
| `optimum` | After a short stall, the last relay of a path kept a hold of one layer and never raised it, so the stream stayed at its base for good. |
| `preemption` | After a change of route, a stream's new lease was preempted by its own old one, which rivals still listed. |
| `resume` | A dead neighbour that the radio kept losing and finding was never forgotten, so its streams' air stayed held. |
| `base` | With all loss in one direction, the relay that still heard its neighbour kept its sender running while the other freed the air. |
| `squeezed` | A start was saved, and its home crashed before the `ok`. It came back as an admitted stream, and preempted one that had taken its air. |
| `answer` | A relay that had never met anyone came back with an empty disk, and waited minutes for witnesses. It cannot tell that from a wiped relay whose witnesses are not found yet. Safety wins, and chaos no longer wipes such a relay. |

The planted bug "`ok` before the sync" became much harder to find with the new ledger: it took 200 s of runs. Half of the runs now lose every
unsynced write in a crash, and the strike made for this bug waits from the start of three acts in ten. It is still found only about once in 80 runs.
