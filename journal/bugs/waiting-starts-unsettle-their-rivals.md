# Starts that waited beside a dead relay kept the picture low

**Found by** a second reader of the fix for [silent neighbours](silent-neighbours.md), in chaos run 5700141.

**How it showed.** In chaos seed 5700141, utility fell to 82% of the optimum about every 10 s, in a steady state. It is new since [starts wait beside a silent neighbour](silent-neighbours.md): that commit is the first at which the run fails.

**The cause.** A home dropped a start that was undecided after 20 s, although its sender was still asking. The next retry applied anew. Until it reached the guard that kept it waiting, the hops before took it for a new rival, and lowered running streams to make room.
Each such change of a group's streams also ended its steady state, so there was no deal.

**The fix.** A start that is queued is now dropped only 20 s after its sender last asked. Until then it keeps its place, and asks for no airtime.

**The tests** are that run, in `tests/lab/chaos/trials/`, and `test_a_start_that_waits_beside_a_dead_neighbour_costs_no_running_stream_a_layer`.

**What it cost.** Nothing that we measured. A sender that lets over 20 s pass between retries still applies anew each time, as a new start would.

Another reader kept starts queued for up to four minutes, in 24 runs with restarts on their paths and new rivals. The audit found only the wait itself.
