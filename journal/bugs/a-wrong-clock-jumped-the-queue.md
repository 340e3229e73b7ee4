# A later start outranked confirmed streams, through a wrong clock

**Found by** a tester of the core, on real processes.

**How it showed.** In a fade, the earlier of two streams was preempted for good. The later had either waited through a power cut that set mesh time back, or come from a sender with a slow clock within a minute of a pause of its home.

**The cause.** A start whose sender's clock is not believed ranks by its arrival less its age. After a power cut, mesh time resumes from the latest saved rank, so that age reached back past streams from before the cut.
And for 60 s after any lateness, the home believed a clock that was up to 60 s slow.

**The fix.** An age reaches back no further than the home's restart or the last jump of mesh time. The saved ranks move mesh time as soon as they are read. A slow clock is believed only as far as the request can really have waited: back to the beginning of a hold-up that has only just ended.

**What it costs.** A sender whose clock differs from mesh time cannot claim a rank from before its home's restart.

**The tests.** The two on a power cut and on a slow clock in `tests/protocol/test_mesh_time.py`.
