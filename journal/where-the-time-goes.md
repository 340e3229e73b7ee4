# Where the time goes in a busy evening

## The questions

Each was written before the machines for it were borrowed.

1. With 1,000 real relays and 3,000 streams, how much of each wait is the protocol's own, and how much is a lack of processor time? One machine cannot say: the opening rush and the return from a power cut need more than its 32 cores, and rooftops share no processor. What breaks first with two and four times the streams?
2. Why do a few villages in 35 take 14 s to return from a power cut, which one village alone never did? How much of the picture goes to the wait for fences?
3. Do the two changes that followed hold at full size, and in a dense town?
4. Which silences are the borrowed network's, and which are ours? Do thousands of fresh chaos seeds keep the promises?
5. What did all the changes gain, in alternated runs on the same machines?

## The method

`python -m benchmarks.phases.probe` runs `airfare emulate` with a probe in each relay, and `python -m benchmarks.phases.table` sums up the traces.
The job is `peak`, from the generator outside the project: 1,000 relays, 3,000 streams at a time, fading links, and hops of 20 to 30 ms. We added a power cut of every relay at its end. Radios are emulated, with a rooftop's rules, so the kernel's shaping is not in these figures.

A "machine" below is a relay. It has finished a phase once all of that phase's streams that cross it are running. The limit for a stream is one message to the end of its route and back, and after a power cut one more hop each way for its replicas.
Work does not raise that limit: decoding, signing, sending and saving a start take 0.2 ms, so the busiest home's 590 streams need 0.1 s, during their round trips. The limit leaves out a relay's boot.

The relays ran on virtual machines of 8 cores. Their speeds differed by up to two times, and their links were tunnels that use the same cores. "With no core" is time that a relay was ready to run and had to wait, which a rooftop would not. Writes happen in a thread, so "on disk" overlaps the other shares.

## The first table

This is one run of `8976c1ae` with seed 82031, on eight machines. It took 145 s, since an evening is played in real time.

| | the opening rush | the evening | the return from a power cut |
| --- | --- | --- | --- |
| streams | 3,064 starts in 10 s | 4,964 starts in 100 s | 3,000 |
| **took; the limit** | 12.6 s; 10.2 s | 99.9 s; 99.1 s | **14.5 s; 0.4 s** |
| relays finished: half, 90%, last | 10.3, 11.5, 12.6 s | 92.4, 98.6, 99.9 s | 6.9, 8.2, 14.5 s |
| **one stream: median, slowest 1%** | **1.09, 2.24 s** | **0.55, 1.67 s** | **6.3, 8.3 s** |
| its limit | 0.20, 0.35 s | 0.20, 0.35 s | 0.25, 0.40 s |
| the mean relay up to the 90%: computing, sending, on disk, no core, waiting | 3.2, 0.1, 1.6, 2.4, 94% | 2.2, 0.1, 0.4, 1.0, 97% | 3.4, 0.1, 4.2, 16, 81% |
| the ten busiest relays, likewise | 45, 0.8, 21, 8, 46% | 28, 0.7, 6, 2, 69% | 22, 0.3, 6, 22, 56% |
| the mean stream waited for | fences 0.41 s, its route 0.33, batches of requests 0.19, replicas 0.11, airtime 0.08, its sender to hear 0.08 | its route 0.28 s, airtime 0.10, replicas 0.07, batches 0.07, fences 0.06 | boot and the ledger 2.8 s, its route 1.6, fences 1.0, airtime 0.9 |
| the slowest 1% waited for | fences 1.00 s, its route 0.55, airtime 0.25 | fences 0.96 s, its route 0.44, airtime 0.27 | boot and the ledger 3.4 s, airtime 3.2, its route 1.8 |
| why the last were last | More work: 23 of the slowest 31 began at the busiest gateway, which was over its budget of bytes and sent in turns. | Waiting for others: the second in which fences move. | Waiting for others: the last six waited 6 to 9 s for a steward, in two villages. |

A cap took 0.14 s, and its slowest 1% took 0.46 s. A stop took 0.08 and 0.28 s. The longest overload lasted 0.4 s. The picture was 0.958 from 18 s until the cut, against a target of 0.98. **Six streams broke the promise to resume within 10 s.**

So relays mostly wait, and the first things to change were how they coordinate.

## What that led to

**We had blamed thrift for the picture, wrongly.** No relay was thrifty before the cut. The same evening with no fences had 0.981, so the whole gap was the second for which each rise waited. [Stewards now say which rises need not wait](rises-without-a-wait.md).

**A hub took over its village too late.** In a second run we logged every election. Roofs are back before their hub, and elect stewards of their own, which split a village into four or five zones. A hub that is behind puts off a takeover by 5 to 25 s, and after a power cut every hub is behind.
So streams resumed slowly across many zones, and at 7 to 19 s the hub took over and voided every permit. We take this for the first run's tail too, which was not logged.
A hub whose streams have yet to resume now takes over from roofs at once. In the next run of the same scenario, one of 188 elections came later than 3 s, and the last stream was back after 9.4 s.
The price is that a hub which is really slow has more to do: with 8 ms for each event, a simulated village was back after 3.7 to 5.0 s, in place of 3.0 to 3.9 s and a second election 15 to 26 s later.

## Pushing further

Each row is one run. Radios were made faster in proportion to the streams.

| load | code, machines | starts in the rush: median, slowest 1% | return: median, last | promises broken |
| --- | --- | --- | --- | --- |
| 6,000 streams | `8976c1ae`, 8 | 1.5, 3.4 s | 6.3, 15.5 s | 64 late returns |
| 12,000 streams | `8976c1ae`, 8 | 3.3, 10.7 s | 8.9, 17.1 s | 174 late answers, 2,634 late returns |
| one gateway for 3,000, which alone crashes | `8976c1ae`, 8 | 1.0, 2.3 s | 3.8, 5.6 s | none |
| 6,000 streams | with both changes, 8 | 1.3, 3.7 s | 6.4 s; 196 were not back after 21 s | not judged |
| a dense town with 600, on hops of 150 ms that lose 4% | with both changes, 8 | 5.5, 9.8 s | half were not back after 21 s | not judged |
| 6,000 streams | a little later, 16 | 1.3, 2.8 s | 4.4, 7.3 s | none |
| the town | a little later, 16 | 5.5, 11.6 s over the whole run | **9.8, 17.5 s** | **27 late answers, 255 late returns** |

No judged run had an overload of over 1 s, a stale rate or a lost change. With 12,000 streams the busiest relays waited for a core for 30% of the time, so that row shows the machines as much as the relays.

**Eight machines were too few for a power cut.** In the fourth and fifth rows, nearly every member that a steward took for silent was on another machine. We think that the tunnels starved while 125 relays booted beside them, but no probe ran.
On sixteen machines a probe between all pairs saw no gap during the runs, and those silences were gone.

**The town is the hard case, and it is open.** No relay is short of processor time there. The mean stream waits 2.5 s for boot and the ledger, 2.2 s for its route, 4.4 s for airtime and 1 s for fences, against a limit of 2.6 s at most.
Over 1,000 stewards take office within two seconds, and most soon leave it. Each change voids permits, and a roll call across a zone of slow, lossy hops takes 2 to 3 s. A relay that remembered its steward would need no election, which has not been tried.

## After the changes

`8976c1ae` and `4726068b` ran in turn on the same sixteen machines, on three fresh seeds with an evening of 75 s. The second has both changes above, and a quicker recovery of the ledger, new deadlines for cuts and a new queue of starts. A few small commits came after it.
No run broke a promise, and the probe between the machines saw no gap.

| seeds 82041, 82042, 82043 | before | after | aim |
| --- | --- | --- | --- |
| picture, from 18 s until the cut | 0.963, 0.959, 0.958 | **0.969, 0.971, 0.963** | 0.98 |
| a start's median, s | 0.78, 0.83, 0.79 | 0.80, 0.79, 0.78 | 0.5 |
| the slowest 1% of starts, s | 2.2, 2.4, 2.3 | 3.1, 2.1, 2.1 | 2 |
| the median stream's return, s | 4.1, 3.9, 3.9 | 3.8, 3.6, 4.0 | |
| the slowest 1% of returns, s | 7.0, 7.4, 7.2 | 6.2, 6.2, 7.8 | 3 |
| the last return, s | 8.2, 7.9, 9.5 | 7.5, 7.4, 8.2 | 10 |
| the busiest relay, % of a core | 30, 27, 33 | 35, 27, 35 | 17 |

So the picture gained 0.6 to 1.2 points, which is less than the 1.4 of the first trial. Starts are no quicker. **The old code also returned within 10 s here,** so the first table's 14.5 s needed starved machines as well as a late hub.

This is the table of the new code's first seed, which had the slowest starts.

| | the opening rush | the evening | the return from a power cut |
| --- | --- | --- | --- |
| **took; the limit** | 13.5 s; 10.3 s | 54.7 s; 54.2 s | **7.5 s; 0.4 s** |
| relays finished: half, 90%, last | 10.3, 11.6, 13.5 s | 48.0, 53.5, 54.7 s | 4.2, 5.9, 7.5 s |
| **one stream: median, slowest 1%** | **1.04, 3.65 s** | **0.62, 1.76 s** | **3.8, 6.2 s** |
| its limit | 0.25, 0.35 s | 0.20, 0.35 s | 0.30, 0.40 s |
| the mean relay up to the 90%: computing, sending, on disk, no core, waiting | 3.1, 0.1, 2.7, 1.9, 95% | 2.2, 0.1, 0.8, 0.8, 97% | 3.9, 0.2, 4.1, 8.8, 87% |
| the ten busiest relays, likewise | 41, 0.7, 17, 2, 57% | 27, 0.7, 9, 1, 71% | 29, 0.5, 7, 12, 59% |
| the mean stream waited for | its route 0.39 s, fences 0.32, batches 0.18, replicas 0.11, airtime 0.10, its sender to hear 0.08 | its route 0.31 s, airtime 0.11, batches 0.09, replicas 0.07, fences 0.06 | boot and the ledger 1.4 s, its route 1.0, fences 1.0, airtime 0.5 |
| why the last were last | A slower machine, it seems: 29 of the slowest 31 began at one gateway, which was on disk for half the time and had no core for a tenth. | Waiting for others: its route 0.77 s, fences 0.72. | A slower machine: 20 of the slowest 30 began at that gateway, which had no core for a fifth of the time. Their routes took 2.5 s. |

## What stands in the way

A start is at three to four times its limit, and a return at thirteen times. The aim is twice.

- **Fences that do not stand yet** cost every returning stream a second, and a third of the rush's starts. They could rise from the seats that a relay has saved, or when a flow opens.
- **Turns.** A busy gateway exceeds its 400 kbps, and so sends only in turns, for 70 to 90% of a rush or a return. An earlier study found that the ledger sends three quarters of those bytes, since each row goes whole to every replica twice.
- **Three rounds of HTTP** for each start take 0.26 s in the rush.
- **Boot, handshake and ledger** take 1.4 s before a returning stream sets out.
- **Processor time** is spread thinly. In a sample of the busiest hub, plans were the largest part, and no function had over 6%.

## Chaos

Five eighths of these seeds are of the usual kinds, a quarter are aimed at stewards, and an eighth have long routes.

| code | runs | wrong | late |
| --- | --- | --- | --- |
| after the first new deadlines for cuts | 2,000 | 7, of which three were new needless preemptions that were then mended | 6 |
| `d3ad888b` | 2,400 | 6 | 18 |
| `2645efb2` | 5,024 | 19 | 25 |

The last 19 [were traced later](nineteen-wrong-runs.md). We never ran so many on the old code, so we do not know whether the rate has risen.

| what chaos found | seeds |
| --- | --- |
| a needless preemption; the first two are wrong at `8976c1ae` too | 83807103, 50083009087, 50083025077, 100083027069, 83729020 |
| an overload, among starved stewards | 100083011010, 100083011019, 100083522066 |
| a stall that was reported 0.64 s late, among starved stewards | 100083506116 |
| a stall on a whole route | 100083011000 |
| the dip at the end of a wait of ten minutes | 50083017102 |
| no answer | 100083506022, 100083506155, 100083011151, 100083514077, 100083019024, 100083027117, 100083530048, 83831095 |
