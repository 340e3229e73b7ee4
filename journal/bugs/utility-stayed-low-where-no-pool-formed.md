# Utility swung, or stayed low, where no pool formed

**Found by** a tester of the optimum, on real processes.

**How it showed.** With over 24 zones, or a zone with over 100 streams or a gate's, utility stayed at 92% of the optimum in still air, or a layer swung every 4 s. Other meshes were as low as 81%.
A valley of the brief's size has 246 zones, of which over 220 are joined, so it never had a pool. It reached 99.9% all the same, because its layers are small beside its groups.

**Causes.** Stewards then bargain, and bargains had three faults.

- A zone with over 48 upper layers did not bargain, because each toll took a search of its own. It offered layers by its price, and withdrew them when they did not fit.
- In loops a bargain often did not settle, and no layer changed until all of a zone's streams were agreed.
- Among over 192 streams, each plan saw a different shortlist, and so a different problem.

**Fix.**

- One search from the largest stream and one from the smallest are joined at each stream, which gives all tolls at once. So the limit on layers is gone.
- Of a crowd, up to 32 streams are bargained for, and they stay on the shortlist. The rest of each route count as one.
- Each steward solves the joint problem of the zones whose bulletins it has, and adds a surcharge to layers beyond that solution. A crowded zone, or a gate's, now states a part that binds nobody.
- After 3.5 s a zone moves without the layers that are still in dispute, if that gains 1%.

The 95% still rests on measurement. Nothing proves that neighbours' advice agrees.

**What we weighed and tried,** in the simulator against HiGHS.

| option | result |
| --- | --- |
| Pools of any size | Not built. Every border would carry every bulletin, and every steward would solve the whole valley. |
| Pools of only the zones that can fill | Not built. In the valley those are still 83 zones in one piece. |
| A partition into pools, with streams frozen at the borders | Not built. A valley's streams cross so many zones that most would be frozen. |
| The old tolls with no limit | Four hard meshes reached 99.4% or more, but the tester's did not finish in 80 s of processor time. |
| Joined searches alone | 15 of 16 meshes reached 97.7% or more. One with many loops was at 82%, and five took over 18 s. |
| With advice | All of 17 reached 98.7% or more, in at most 17 s. Then 29 fresh small meshes, each beside 26 more zones, reached 99.9%. |
| A crowd's lesser streams keep their layers | One of five crowded meshes stayed at 93.7%. Counting them by route gave 94.6%. |
| The same with a steady shortlist, no negligible streams, and partial moves | That mesh reached 99.9%, and ten crowded ones 96.9% or more, within 10 s. The three were not measured apart. |

**Cost.** A mesh that is too large for a pool now floods its zones' parts as well as their neighbours, once each time that its air becomes still.
In one simulated calm of 150 relays and 60 s, control traffic rose from 12.6 to 15.8 kbps, and that of the busiest relay from 121 to 171. The picture and the switches stayed the same. Three simulated evenings sent no bulletin and made no search.

**Tests.** The tests of `tests/protocol/test_optimum_across_zones.py` that name a pool. Six of their ten cases failed before.
