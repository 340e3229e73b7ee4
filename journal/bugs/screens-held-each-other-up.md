# Screens held each other up

**Found by** a tester of the origin. A second player's light title rebooked a film's stream, and a neighbour took its air. A player that had exited kept the next screen waiting. A second screen waited on 3.6 Mbps because its title had layers only at 500 and 4,000 kbps.

**Cause.** A displaced player counted as gone at once, and a preempted one never. The ladder for several screens had no layer between the title's own.

**Fix.** The base layer is not lowered for 15 s after an earlier screen last fetched. A silent screen keeps its turn only while no other asks. The ladder has a layer at each sum of base layers, on the same curve.

**Cost.** A change to a lighter title gives its air back up to 15 s later.

**Still open.** The longer ladder needs a new stream, and so room for the first screen's base layer twice.

**Test.** `tests/video/test_kept_places.py`.
