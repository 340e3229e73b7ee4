# Finding households that the files misplace

## The problem

A household that is behind a stated sector, and is not filed there, is not counted on it. The gate takes its download for a fade and slows the others, and its TCP takes what they give up. On a real sector of 8 Mbps the listed households fell to 0.8 Mbps each, and it rose to 6.3.

## The options

| option | why it was or was not chosen |
| --- | --- |
| Hold every unplaced household to the share of the most faded link | It slows innocent households for another sector's rain. |
| Stop cutting when the queue does not yield | It does yield, for a moment, since a cut is quicker than the stray's TCP. And a stray at its plan's rate looks exactly like a fade. Not built. |
| Compare the suspect's rate with the link's | It needs no ping. But a full uplink or tower makes innocent rates mirror each other too, and a link that carries only calls shows nothing. Not built. |
| Compare the suspect's delay with the link's | It was the first design, and is in the history at `cb7cfd6a`. It found six real strays in 7 to 22 s, but none that answered no ping. It slowed suspects in pulses to move a full queue. |
| **Send the suspect a train of large packets, between two probes to the link** | It needs no answer, and slows nobody. It had been passed over for its airtime, which screening keeps small. |

With real TCP and a stray that answers no ping, it is found in 3.5 to 10 s behind a queue of 0.6 s. Behind one of 30 ms it took 4 to 9 s, in six runs with pauses.

## What failed, and my wrong guesses

The cases are from the fluid model in `tests/gate/towers.py`, unless they say otherwise.

1. **Trials only while the link has a queue** were too rare, since the learner keeps one for a few rounds in every 3 s. One stray took over 25 s. A test now makes its own queue, with a train to the witness.
2. **A slow tower delays the second probe too.** With a threshold from the stated rates, and the errors of item 3, 12 of 30 runs moved an innocent household. Behind a queue in the sector, the probe makes that time up again, so no rate needs to be known.
3. **Scores were clipped to between -2 and 3.** Pure noise then has a mean of a half, which is the threshold. The clip is now even.
4. **The learner's own figure for jitter** was 5 ms on a link with none, since trains and cuts bend the delay. Jitter is now measured between two probes that leave together.
5. **A ping cleared strays whose baseline had been learned inside the queue.** Pings now screen only households that are probed while idle.
6. **A full queue drops the train, which acquitted the stray.** With a queue of 50 ms, not even one stray was found. A last train to the witness now shows how much room there was, and a trial with none counts for nothing. That took 60 cases of a reviewer's from 37 with an unfound stray to 5. The last 5 went with a correction of the model, which had left no room for what drains while a train arrives.
7. **The learner takes a queue that stays full for a longer route.** The gate then saw no queue, and stopped looking. It now keeps looking while that baseline stands, and takes the baseline back when it finds a stray.
8. **Testing found strays again kept the queue high,** in 9 of 20 runs with six of them. They are now only screened, unless that clears them.
9. **A found stray widened only its sector's limit.** In a real kernel, its tower then stayed too low, and an innocent download had 11 Mbps of 18.

In 100 runs of late variants, with only innocent households, under faded towers and up to 15 ms of jitter, none was moved. Earlier variants moved one in 1 to 8% of runs, mostly at 15 ms.

## What remains

A reviewer drew 60 harder cases, in which no stray answered. In 20, one was still unfound after 120 s. Nearly all of those had 5 to 10 ms of jitter with a queue of 0.1 s or less, or a flood of UDP that kept the queue overflowing. In three, the listed households had clearly less than with no shaper. So the known issue keeps its mark for those.
The model's jitter is independent for probes that leave together, which is probably harsher than a real radio. No real radio has been tried, and one that has a queue for each station would show no train.
Holding a suspect back for a moment would work in a full queue, where a train does not. It was not built.
