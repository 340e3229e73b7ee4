# A relay's cost as the valley grows

**The claim.** A relay's cost depends on its neighbours and the streams near it, and never on the size of the mesh.

**The test.** `airfare bench --scale` plays 60 s of an evening at four sizes. The valley grows by adding villages, with a gateway in
every fifth and streams in proportion, so its density stays the same. At commit 2523293, seed 1, one run each:

| relays | streams | promises | picture | control_kbps | control_kbps_max | syncs_per_min | cpu_percent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 152 | kept | 0.971 | 7.7 | 94 | 3.61 | 0.16 |
| 600 | 284 | kept | 0.968 | 6.6 | 117 | 3.37 | 0.15 |
| 1000 | 501 | kept | 0.977 | 6.6 | 123 | 3.33 | 0.14 |
| 5000 | 2481 | kept | 0.979 | 6.6 | 153 | 3.45 | 0.15 |

The mean relay's bytes stay within 17%, its processor time within about 15%, and `picture` within 1.1 points, with no trend for the worse.

**What to doubt.** Each size is a different random valley, and the smallest has only three gateways, so differences of this size may
be chance. The busiest relay's traffic does rise. We expect that, since the busiest of 50 gateways is busier than the busiest of three, but did
not test it. `cpu_percent` is the simulator's whole processor time over relays and simulated seconds, on a machine that was busy
with other work. It includes the simulator's own work, and leaves out sockets, SQLite and HTTP: `airfare emulate` measures a real relay's.

**A flaw that we mended first.** Gateways were every fifth village in numbering order, which at some sizes puts them all in one row. They are now a
knight's move apart on the grid of villages, so that inland every village is beside one at any size.

## Again, to 10,000 relays

At commit 0f44e5a, seed 1, one run each, on a machine with eight cores:

| relays | streams | promises | picture | control_kbps | control_kbps_max | syncs_per_min | cpu_percent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 152 | kept | 0.980 | 7.0 | 78 | 11.10 | 0.20 |
| 600 | 284 | kept | 0.980 | 6.0 | 81 | 10.99 | 0.17 |
| 1000 | 501 | kept | 0.984 | 6.2 | 96 | 10.98 | 0.17 |
| 5000 | 2481 | kept | 0.985 | 6.2 | 111 | 11.10 | 0.21 |
| 10000 | 4906 | kept | 0.982 | 6.2 | 126 | 11.05 | 0.22 |

Bytes, syncs and picture do not move with size. The simulator's processor time for each relay is about 30% higher at the largest size than at 1,000. We expect that this is its own
larger heap, since the relays send no more, but did not test it. At every size, a relay syncs its disk three times as often as in the first table.
