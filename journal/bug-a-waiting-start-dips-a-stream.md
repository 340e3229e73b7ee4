# A waiting start cost a running stream a layer every 20 s

**How it showed.** Chaos seed 3220808 broke `optimum` with short dips, while a start waited beside a dead relay.

**Cause.** A home dropped an undecided start after 20 s, in case its sender had gone. The retry opened a new path, and the first links made way for it until they heard that a later one held it back.

**Fix.** While a start is queued, the 20 s run from its latest attempt, so it keeps its path.

**Test.** `test_a_start_that_waits_beside_a_dead_neighbour_costs_no_running_stream_a_layer`.

Seed 3220657 also breaks `optimum` beside a waiting start, for another reason: a cap that would lift a stream from its base layer [waits for a dead replica](bug-going-on-without-the-replicas.md), and the audit counts the stream as uncapped.
