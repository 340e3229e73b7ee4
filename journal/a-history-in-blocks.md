# A history in blocks

## The problem

An operator could not answer "my video was bad last night". While a sector was held under 1 Mbps for 40 s, `airfare why` said that its household had had no stall. The wish was a week by the minute and a year by the hour, for 3,000 households, in under 1 GB and 2% of a core, with answers within 1 s.

That is 30 million minutes and 26 million hours of a household, so 17 bytes for each.

## The options

Only the last was built. The others were ruled out by arithmetic.

| layout | why not |
| --- | --- |
| A row for each household and period | A key and a dozen columns take about 90 bytes with their index, or 5 GB. |
| A row for each household and day, with its minutes in a blob | Each minute rewrites 3,000 growing rows, which is gigabytes a day. |
| A row for each minute, with all households in a blob | One household's day unpacks 1,440 blobs of 60 kB. |
| **A row for each period and block of 64** | Each minute writes about 160 rows of 800 bytes. |

A block holds each figure as a mean in 16 bits, column by column, compressed with zlib. Every figure is a sum over time, so a minute is added to its hour and its day with no rule for any column. Ratios such as the share while congested are worked out at the end.

## Choices

- **The gate writes, and the relay reads.** The relay never waits for this disk, and the gate hands each minute to a thread through a queue of ten.
- **The relay unpacks on its own loop,** 32 rows in a turn. A thread that computes would make the loop wait 5 ms for the interpreter's lock after each system call.
- **Days are stored too.** A year's ranking from hours would unpack 460,000 blocks, against 19,000.
- **Old periods go by count.** A gateway with no clock battery can boot in any year, and expiry by age would then erase everything.
- **Loss is that of the probes.** I first meant to use what a household was offered less what it got. But offloaded packets are split between the two counters, and their extra headers add 4%, which is more than any loss worth showing. Drops in a shaper's own queue are also no sign of trouble.
- **The gain from doubling** takes the link's own price out of what its households pay, and reads their new share from the curve. It is limited to the capacity itself, and to the room on the links before it. In the fluid model it is within 2.5 Mbps of what doubling a sector of 18 Mbps gives, under towers of 20, 26 and 100.

## Results

`python -m benchmarks.history`, one run each, on a busy machine. All households are busy around the clock with random rates.

| | first | reading a subject's row with one `struct` | with the three counts for `plan` |
| --- | --- | --- | --- |
| recording, of a core | 1.50% | 1.60% | 1.63% |
| a year's file | 835 MB | 835 MB | 840 MB |
| a household's day | 0.07 s | 0.07 s | 0.10 s |
| the worst 10 of a week | 0.46 s | 0.41 s | 0.40 s |
| the worst 10 of a year | | 0.90 s | 1.03 s |
| the worst 100 of a year | 1.97 s | 1.39 s | 1.38 s |

So a year's ranking misses 1 s, by a little. Most of its time is decompression.

## The forecast

`airfare plan` now has downloads and calls, which climb the same steps as viewers with other slopes, and rows for a gateway alone and for three hubs.
For those rows each group is split into the parts that somebody knows of: the links of one roof, or of all the roofs that have relays. Prices on those parts set ceilings, and TCP's rule shares the true groups under them.

My first table gave the ideal shaper 0% of clear calls, because its best tuning was "do nothing". That was unfair, since a shaper that shares as TCP does still holds the queue. None of the new rows has been checked against packets.
