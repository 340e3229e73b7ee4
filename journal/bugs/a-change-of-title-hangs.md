# A change of title could hang

**Found by** the survey of `60a44b9`.

**How it showed.** On a 3 Mbps path, a viewer who went from a title of 1.5 Mbps to one of 2 Mbps got nothing in 70 s. A preempted viewer who chose a
smaller title stayed preempted.

**Cause.** The new stream had to fit beside the old one, and a preempted stream was never replaced.

**Fix.** A stream on which no screen can play is stopped first. The first attempt did so whenever the first screen was held, which cut off a later
screen that was playing.

**Cost.** A gap of about 2 s. If the new start is refused, the household has no stream.

**Tests.** The tests of a change of title in `tests/video/test_streams.py`.
