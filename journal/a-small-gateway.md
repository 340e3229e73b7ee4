# A small gateway

The aim was 3,000 streams at 50 starts a second on a sixth of a core, with 99% of starts within 2 s. **That is missed.** Under stewards,
such a gateway starts 25 a second in about 2 s. At 50 it admits about 35 a second and the rest wait, where it used to stall every stream.

## The problem

`benchmarks.gateway 3000` had never run with a real allocator. Under stewards it took 57% of a whole core while streams arrived, and 44% once they were steady:
fades changed 132 grants a second, and plans took 43% of the profile. On a sixth of a core it collapsed after 40 s, with no stream left running. There were four causes.

1. A step took up new starts however much work was left, so starts timed out half done and were made again.
2. Stewards kept every group full, so each fade and each start cost cuts.
3. Each waiting sender asked again every 10 s. With 2,000 of them, the web server had about 45% of the profile.
4. A full garbage collection took 0.2 to 0.45 s of processor. That is over a second on the clock, and looks like a pause.

## What each change gained

These are single runs at 50 starts a second on a sixth of a busy core, with a profiler. Changes were measured in groups, so the gain of each alone is not known.
The first two rows used a Python that was built without optimisations, and the others Debian's.

| | stalls | outcome |
| --- | --- | --- |
| before | 2,793 | none running at the end |
| thrifty plans, and one request a step while work is left | 2,802 | 2 running, and 912 half a minute later |
| also: no collection for growth that streams explain, 128 retries at once, `busy` for stale starts, a tick of 64 ms, no compression, cheaper parsing | 0 | all 3,000 running after 98 s; 5.8 ms a start; 1,376 kbps when steady |
| also: starts leave room for those that are expected | 0 | after 79 s; 4.65 ms; 1,198 kbps |

The first guess, that thrift and a limit on new starts would be enough, was wrong. By the profiles, compression had been 5 to 6%, and repeated checks of ladders about 3%.
3,000 steady streams take 11% of a core with thrift and the tick, against 44%. **Thrift costs about a quarter of the bitrate** (1,250 kbps against 1,700), so only a relay that is both busy and late asks for it.
Such a relay reports that it is short of processor time. Its request reaches only neighbours, so stewards further away still follow every fade.

## Against 1.1.0

Three alternating runs each, on a quiet 32-core AMD EPYC with Debian's Python 3.11. Eight configurations ran at once, on four cores each. Cells give the range.
All had `--idle 1 --settle 2 --steady 6 --patience 10`, except as shown. [docs/hardware.md](../docs/hardware.md) has the other two configurations, of the default core, which is about as fast as 1.1.0.

| `benchmarks.gateway` | figure | 1.1.0 (938e6bbb) | stewards |
| --- | --- | --- | --- |
| `3000 --share 0.167` | running after 70 s; stalls | 341-667; 0 | 2,131-2,538; 0 |
| `1800 --share 0.167 --rate 30` | running; p99; stalls | 445-664; over 10 s; 0-1,042 | all; 1.9-4.2 s; 0 |
| `1000 --share 0.167 --rate 25` | running; p99 | 450-642; over 10 s | all; 1.8-2.0 s |
| then `--churn 20 --churn-rate 15` | p99 | not finished in time | 1.3-2.1 s |
| `1000 --share 0.1 --patience 45` | running at the end; stalls | 0; 332-444 | all; 0 |
| `3000 --share 0.167 --linux --villages 2` | running at the end; stalls | 618-816; 0, 0, 752 | 1,101-1,182; **0, 934, 1,090** |
| `3000 --rate 100 --settle 8 --steady 8` | p99; ms a start | over 10 s; 9.8-12.5 | 1.7-1.9 s; 6.2-8.2 |
| then steady | share of a core; MB | 68-83%; 134-140 | 29-55%; 103 |
| then `--churn 15` | share of a core; p99 | 89-100%; 1.6-5.8 s | 65-89%; 1.1-1.5 s |

The Linux row is flawed. The benchmark put its four links on channels 1 to 4, which overlap, so the base layers did not all fit, and it counts a preemption as a stall.
Whether that explains those stalls was not traced. With separate channels, one run on a busy machine had none, and 1,852 streams running after 69 s.
A profile of 1,200 streams on the overlapping channels shows three scans of every stream, none of which thrift spaces out:
`radio_limits` in each plan (12%), `uses` in each survey (4%), and `crossings` (3%).

## What bounds it

A sixth of a core allows 3.3 ms for each of 50 starts a second. Twenty fading neighbours take 7 to 8% of a core whether there are 1,000 streams or 1,800, which is half of that budget.
The rest is flat: plans have 15% of the profile, the web server 14%, and local mail, sessions, requests, datagrams and the ledger 8 to 11% each. No function has over 3%.
A start steps its flow about 8 times and its session 9 times, and sends 5 leads. The protocol needs about half of those, so this is no floor of the hardware.
With the allocator stubbed out, a start took 1.7 ms and a swap 4.3 ms ([what-a-home-costs.md](what-a-home-costs.md)). So 50 starts a second may be within reach, but 50 swaps also need a cheaper home.

Not tried: ignoring a lead that changes no fact; one step for a local permit and its session; starts over the WebSocket.

## Memory

Under churn the only cyclic garbage that was found came from admission's queue, which now makes it only in a contested group. Churn was not run for the ten minutes after which memory should level off.
At 18 kB for a stream and 1.2 kB for a remembered one, the limits of 10,000 and 48,000 come to about 290 MB, so `MemoryMax` stays at 400 MB.
Imports without the web server come to 36.6 MB, against 48.4 MB with it. Loading it lazily was not built; the first health check or visit of the map would load it anyway.
