# Faults in a row on one long path

**The problem.** A sender must stall within 3 s of its path being broken. The path counts as broken while *any* of its relays or
links is, so several faults can add up to one break. [Doubts](doubts-ahead-of-a-break.md) cover two crashes on eight hops. Can any design
cover every sequence?

## No design can, for every sequence

**Short pauses cannot be seen.** Take a run with no faults, on a path with two relays in the middle. Each computes for a tiny share of the time. Pause them
in turn, each only while it would have been idle, so that one is always paused. The path is broken throughout, and yet every relay sees the same
datagrams at the same times as before. A design that keeps streams running in the first run does so in the second. A relay that looked at its clock more often would only
make the pauses shorter.

**Longer ones leave no time.** The first relay of eight hops pauses for 1 s, and just as it resumes the last one dies. The sender has 2 s
left, and the news needs 1.44 s to travel. So the death must be found, and believed, within 0.56 s, which is one lost heartbeat and no time for
a probe's answer. The other way out is to stall at every pause, and a loaded board is that late now and then. A relay could report its own pauses, so that a home believes a doubt
at once just after one. That would move the limit, and was not built.

## One design can, for faults that last

The last relay sends a **pulse** every 0.35 s, and each hop passes it on at once. A pulse that arrives left at most 0.18 s a hop ago, so the
home knows for how long it may trust the path, whatever dies meanwhile. Paths of three hops need none. We built it, as an entry of the flows' feed
(`experiments/a-pulse-from-end-to-end.patch`).

Seconds to a stall at 180 ms a hop, with each fault at its worst moment:

| hops | faults | doubts | doubts and a pulse |
| --- | --- | --- | --- |
| 8 | 1 crash | 2.49 | 2.49 |
| 8 | 2 crashes | 2.93 | 2.93 |
| 8 | 3 crashes | **3.37** | 2.94 |
| 8 | 8 crashes | **5.57** | 2.94 |
| 6 | 3 crashes | **3.01** | 2.93 |
| 5 | 3 crashes | 2.83 | 2.75 |
| 4 | 4 crashes | **3.09** | 2.92 |
| 8 | a pause of up to 1.05 s, then a crash | **3.44** | **3.44** |
| 6 | the same | **3.13** | **3.13** |
| 5 | the same | 2.90 | 2.90 |

Its cost, on the first 100 s of an `evening` of 150 relays, one run each:

| | control bytes | processor time |
| --- | --- | --- |
| doubts | 16.5 MB | 45 s |
| doubts and a pulse | 22.3 MB | 51 s |

**We left it out,** until [a later version](bugs/faults-in-a-row.md). It costs a third more control traffic at all times, on air where control is already at its budget. It mends only sequences of three or more crashes on one path, each
within a second of the last and each nearer the home. The likelier sequence, with only two faults, it does not mend. The patch also leaves out the sender's own
timeout, for a home that dies too, and any patience in bad air. The stream's air stays held in all these cases, so what is late is the word to the sender.

## Three holes that were ours

Chaos found three more sequences, and those were bugs. Each now has a test.

- **A heal counted as a sign of life.** A blink of a partition cleared the doubt about a neighbour that had died, and the wait began again (3.3 s).
- **A dead neighbour that the radio kept finding was never forgotten**, so its air stayed taken. Now only a datagram stops that timer.
- **A link that worked one way was down at one end only.** That end gave the streams' air away, while its probes kept it alive at the other, whose senders ran on. A probe now says that its sender has
  given up, as in BFD, and is then no sign of life.
