# An idle roof, and a hub

## The problem

Most relays carry nothing for most of the day, yet one took 1.17% of a core. Nobody had measured a hub like guifi.net's largest, with 528 neighbours. When we did, it took 41 to 47% of a core while idle, and 48 to 58% while busy.
That was far worse than release 1.1.0. The rule that lets a radio rest had added a scan of all neighbours to every beacon, which a profile showed to be 48% of the busy hub's time.

## Changes

The changes of the radio were timed together. The last column is from profiles taken before them.

| change | what that part had cost |
| --- | --- |
| Checks go by [netlink](the-enforcer-by-netlink.md). | With this alone, an idle roof took 0.58 to 0.70%. |
| Only a beacon that tells of something new can end a rest. | 48% of a busy hub's time |
| At rest, a look only sends beacons, unless a neighbour has changed or 5 s have passed. | 0.22% of a core on an idle roof, and 0.11% afterwards |
| The lease is renewed every 0.9 s, not 0.5 s. | 0.12% of a core |
| Links' first guesses and addresses are kept until a neighbour's words change. | over 4% of a busy hub's time |
| Among over 32 links, the idle ones are read twice a second, not ten times. | part of 7% |
| The search for namesakes is skipped while no name has two instances. | 4% |

## Results

`python -m benchmarks.roof`, three runs of each version in turn, on three cores of a machine whose other cores were about half busy. Cells give the percentage of one core.

| | 1.1.0 | now |
| --- | --- | --- |
| idle, shaping | 1.46, 1.49, 1.60 | 0.31, 0.38, 0.41 |
| idle, observing | 0.95, 0.96, 0.98 | 0.19, 0.24, 0.27 |
| 200 streams pass, with fades | 9.1, 10.5, 10.8 | 8.5, 9.0, 10.3 |
| an idle hub | 24.4, 24.4, 24.6 | 10.9, 12.6, 14.2 |
| a busy hub's radio and enforcer | 21.4, 22.2, 22.9 | 13.6, 14.1, 15.9 |

The aim of 0.3% while shaping was missed. When the machine was fuller, the same idle roof took 0.54 to 0.63%, and 1.1.0 took 2.6%.

## What bounds it

An idle roof's time goes to waking up with cold caches: on the full machine, hearing one beacon took 0.3 ms. Fewer beacons would help, but every timeout of discovery counts on one a second.
A roof with a Wi-Fi card or a `capacity_file` is measured at every look, so it skips no survey. It was not timed.

The busy roof gained nothing that three runs can show, since two thirds of its time is the allocator's. The hub's profile is now flat: half is the reading of 1,100 signed frames a second.
The idle hub's spokes answer no control datagrams, and asking after them is about two fifths of its time. One interface still holds at most 180 neighbours, whose echoes fill a beacon.
