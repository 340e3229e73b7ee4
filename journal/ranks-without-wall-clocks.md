# Ranking starts without trusting a clock

**The problem.** A start was ranked by the clock of its sender or its home. Most routers have no battery for theirs. A home that was an hour behind put all its streams ahead of earlier ones.

| option | why not |
| --- | --- |
| Pass on the highest time seen, and stamp no start earlier | After one clock that is a year ahead, all starts have the same time for a year. |
| Send ages, which each relay turns into its own time | Stewards would order close starts differently, and the rule of preemption needs one order. A restart also loses ages. |
| Let stewards tell a start the latest rank that they know | It costs a round trip, and orders no streams that meet later. |
| **Adopt a neighbour's later time, and let it run on** | Chosen. A clock that is far ahead only shifts the time for everyone. |

Only the last was built. Polls carry the time, at 9 bytes each, and idle neighbours compare it every half hour. A home that reopens a stream moves the time up to that stream's rank, so a power cut that resets every clock changes no order. [Three evenings](cutting-at-once.md) show no cost.

**Senders** have clocks too, and a right one would outrank everybody in a mesh whose time is ahead. So the library sends its clock with each attempt. If that differs from the mesh's time, the home ranks the start by its arrival, less the age that the sender gives.
One message cannot tell a slow clock from a slow request. The home believes a clock that is up to 1 s behind, or 60 s if it has lately been paused or starved.

**What is left.** A time is a hop's delay older at each relay that adopts it, so starts within a second or two may rank either way while clocks disagree. Two sides of a partition can disagree by any amount. A home that is paused while idle does not notice, and ranks a waiting start from when it reads it.

`tests/protocol/test_mesh_time.py` has the cases.
