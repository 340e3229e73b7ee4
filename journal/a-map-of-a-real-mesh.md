# A map of a real mesh

**The problem.** [The first map](the-live-map.md) worked only in the emulator. The launcher told it every relay's address and position, and which
relays had been killed. It read every busy relay's whole status and stream list each second, which is free on loopback. It needed the token that can stop streams, and scipy.
On a real mesh nobody has such a list, and each request crosses the radio links that the map is watching.

## Finding the relays

| option | why not, or why |
| --- | --- |
| Flood every relay's status through the mesh, and read it at one relay. | Every relay would pay for it all the time, with or without a map, and relays would hold state that grows with the mesh. Not built. |
| Take addresses from the community's NetJSON. | It lists routers that run no relay, and many meshes have none. It is used for locations only. |
| **Each beacon carries its sender's API address, and the map follows neighbours.** | It costs about 17 bytes a beacon, and nothing at a relay whose API is closed. The map cannot see past a relay that it cannot read, so it takes several starting addresses. |

## Keeping its traffic small

`/v1/summary` has rounded numbers, rows as arrays, and no lists of groups, and it is compressed. Over 900 relays of the `thousand` preset, one round of bodies was
159 kB, against 490 kB for the status and stream list that the old map read. That leaves about 180 bytes a relay, so headers and TCP handshakes are now most of the cost, and
sending only the changes would gain little.

So the real saving is in asking less often. By its intervals, the old map would have made about 800 requests a second on this mesh, which is several Mbps. The new one has a
token bucket, and always asks the relay that is most overdue. What the user has chosen counts 20 times as much as an idle relay, and a relay on a stream's route 5 times.

We measured it against 1,000 relay processes on one machine of 8 cores, with 250 starts, from one address. Twenty relays were killed, 20 frozen, 20 had their API port firewalled, and 20 were
frozen for 4 s in every 5. nftables counted the map's packets. Ten more relays were then killed at once. Each row is one run.

| budget, kbps | on the wire | all found in | age of figures, median and most: busy relays | idle relays | ten crashes shown after | processor | memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | 168 | 55 s | 7 s, 22 s | 34 s, 72 s | 2, 11, 16, 18, 23, 23, 54, 54, 61, 62 s | 7% | 70 MB |
| 1,000 | 804 | 23 s | 1 s, 2 s | 5 s, 14 s | 2 to 11 s | 11% | 74 MB |

In both runs, all 60 relays that could not answer were shown as down, and none of the others was. From 60 to 100 s after the last page was closed, it used 31 kbps. That is above its budget of 20, probably
because it was still closing the connections of the busier time. These requests crossed loopback, so they met no delay or loss. The page, without a GPU, drew a frame every 17 ms while it was dragged (99%: 28 ms).

## Who is down: a wrong guess

The first version called a relay down only if its neighbours also said that it was silent. Otherwise it said that the relay was running, but could not be read. Its tests passed. Among 1,000 real relays it
then showed 33 of the 40 dead ones as running, and only 1 of 10 new crashes within 150 s. Relays that share no stream do not probe each other, so a neighbour's "alive" meant only that nothing had shown otherwise.

A summary now says whether a neighbour is silent, assumed to run, or has been heard in the last 10 s. Only a beacon that was heard after the map's own requests began to fail counts as proof. The emulated
radio has no beacons, which is why the firewalled relays above are shown as down.

For the same reason, the streams of a relay that cannot be read are `unknown`. The old map called them stalled, which is wrong when it is the map that has been cut off.

## "105% of the optimum"

The old map solved for the best allocation from the capacities that relays reported, and divided the granted utility by it. That is over 100% whenever grants are read before a cut and capacities after it, and also during the
two seconds in which a fade is allowed to overload a group. Clamping the figure would have hidden the error and not removed it, and with readings that are seconds apart the error only grows. We removed the figure, and the solver with it, which had taken
half a core and 400 MB at this size. `airfare audit` still gives it, from a complete record.

## One map

The emulator now runs the same server, which finds links and locations through the same summaries. It adds routes of its own, and one JavaScript module with its buttons and its player.

Relays with no location are placed in the browser, by stress minimisation over hop counts, with the located ones held still. With locations for only 30% of 1,000 relays, the valley kept its shape. With none, 400,000 pairs
froze the page for 2.5 s, so the number of pairs is now limited to 150,000.

## The tutorial is a test

`tests/docs/test_tutorial.py` runs each command of `docs/tutorial.md` in one shell, and compares what it prints. Following that page, and planting faults in its mesh, showed that `airfare stream list` cut names short in 80 columns, so that they
could not be copied. It also showed that a relay which does not list its onward interface ends streams early, with no error. `airfare doctor` now warns of that.
