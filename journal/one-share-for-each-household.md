# One share for each household

## The problem

HTB gives a class its own rate, and then a turn at what is left. The gate's rates and turns did not always add up to one share. Testers found five cases with real packets. The fluid model of the tests had no class for calls, so it could not show them.

`tests/gate/test_max_min.py` now models both classes of each household, and compares them with weighted max-min fairness on random trees. Those have up to eight levels, channels, half-duplex sectors, weights from 0.25 to 4, calls, VPNs and downloads. `AIRFARE_SEEDS=200` passes.

## UDP that fills a share, beside TCP

Three such households share 41 Mbps of frames with one that wants 9.3. The figures are what that one got in the model.

| option | result |
|---|---|
| Call it a tunnel, and give it one queue | Rejected by reasoning. Among 40 light users an equal share is 0.5 Mbps, so an ordinary call would wait behind its own household's download. |
| Lower its rate by 30% of a share, and give it the rest as a turn | 9.0 Mbps. The other traffic's shortest turn came on top. |
| The same, less that shortest turn | It passed, but 7 of 180 random runs gave some household under 80% of its fair rate, and one starved a call. TCP fell under 5% of the UDP, so the household was taken for a tunnel and back again. |
| The same, with an eighth of a turn for TCP | 6 of 400 runs failed. The UDP now fell under the threshold at which it counts as filling, so it swung between the two states. |
| **The same, with the tunnel's hysteresis** | All 400 passed. With real packets, the household that wanted 9 Mbps got 8.9. |

The cost is that a call at over seven eighths of what its household can get loses packets to that household's own download.

## Turns under a frame

| option | why it was or was not chosen |
|---|---|
| Make all turns four times as long, always | A round of ten households at 10 Mbps would take 190 ms, for which every page would wait. |
| A ceiling for the household, as for slow stations | It needs the rate that a turn yields, which is measured late. With only small weights on a link, it would swing. |
| Lengthen the turns of a full link while one needs it | It is exact, but one weight of 0.25 made every light user wait 130 ms in place of 42. It is kept only for a call that nearly fills a share beside its own download. |
| **Shorten all downloads' turns less** | Chosen for small weights. A round is never longer than with equal turns. Films are favoured less on that link meanwhile. |

A download keeps at least a quarter of its turn, at any weight. That was already so at a weight of 1.

## Shared air

A link's part of the air is computed from its households' claims. A call's rate is known, so each claims its own. Bulk traffic claims as one, with the weights of all who move some.
So what a light TCP user leaves goes to its own sector first. In one random tree a heavy household got 53% of its max-min rate, though more than an equal share. Counting light users at their measured rates would mend that, but a player's next burst would then get less than an equal share until the next steps. The promise is the equal share, so I kept it.
