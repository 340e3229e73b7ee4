# The enforcer by netlink

## The problem

One grant among 3,000 streams took 65 to 200 ms in release 1.1.0. [Fixed rules with maps](rules-that-do-not-change.md) brought that to about 10 ms, while the kernel needs 0.013 ms for a class.
The rest went to running `tc` and `nft`, and to four layers that each compared all streams with a copy of their last state. An idle relay also ran those programs every 5 s, to check its rules.

## Options

| option | verdict |
| --- | --- |
| Keep `tc -batch` and `nft -i` running, and write to their pipes. | Not built. They give no clear end to an answer, so a failure cannot be matched to its command. |
| Load libnftables into the relay. | Not built. It brings several more libraries into a process whose memory is too large already. |
| Compile rules to netlink ourselves. | Not built. That is a second `nft`, and operators could no longer read and try the rules as text. |
| Classes, elements, counters and checks by netlink, and rules by `nft`. | Chosen. |

`shaping` keeps plain values in maps that remember their changed keys, and `datapath` sends those changes. Elements stay in the text of `nft`, and are encoded by their set's declared type, so one description serves both ways.
Tests compare what `tc` and `nft` list after our requests with what they list after their own.

An element that does not fit its type is now found when it is encoded. That replaced a bisection with `nft --check`. Rates are clamped to 34 Gbps, so the kernel refuses no class for its rate.

## Results

`python -m benchmarks.enforcer`, with 3,000 streams on one interface and one core of a busy machine. Each cell is the range of three runs' medians, in milliseconds. The two versions took turns on each of three cores.

| | layered | with a `match` | borrowing |
| --- | --- | --- | --- |
| a grant, 1.1.0 | 171 to 198 | 65 to 72 | 111 to 164 |
| a grant, now | 2.1 to 2.4 | 0.7 to 0.9 | 0.8 to 1.1 |
| a new stream, 1.1.0 | 212 to 216 | 110 to 168 | 202 to 286 |
| a new stream, now | 4.2 to 6.4 | 3.7 to 4.6 | 3.8 to 4.5 |
| a thin, 1.1.0 | 208 to 230 | 130 to 144 | 211 to 279 |
| a thin, now | 1.7 to 2.0 | 0.9 to 1.0 | 1.0 to 1.1 |
| % of a core with no changes, 1.1.0 | 3.0 to 4.6 | 2.4 to 3.1 | 7.0 to 7.6 |
| the same, now | 0.2 | 1.0 to 1.3 | 3.4 to 3.7 |

The worst single change took 200 ms, once in 1,080. Making all 3,000 at once takes 0.9 to 2.7 s, which is no faster than before.

## What bounds it

Timed within `send`, a class's new rate takes 0.08 ms, a new class with its queue 1.4 ms, and a new element 0.13 ms. Replacing one among 3,000 verdicts takes 0.48 ms, probably because the kernel validates every jump again.
Plain sets would avoid that, but would cost each packet a look-up for each layer. The rest of a grant is Python with cold caches, and a hand-over to a thread.
The threads must stay: the kernel works within `send`, under a lock that any driver can hold for seconds.

Every interface gets every class, so that a new route escapes no grant. With four interfaces, a grant took 1.7 to 4.2 ms and a new stream 12 to 25 ms, in one run.

Working out 3,000 loans takes tens of milliseconds, so the borrowers' column holds only because that is put off: by 0.5 ms for each borrower, once there are over 50. Until then a changed stream keeps its old loan, and a new film has only its grant.

`nft` still runs for the first stream of each shape of match, when the lanes grow, and when the allowance of a neighbour that does not shape changes by 10%. The maps for thins exist from the start.

## A wrong guess

One thread for each socket seemed enough. But a check of 3,000 counters would then hold up a lower pace, so readings have their own.
