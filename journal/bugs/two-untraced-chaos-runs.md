# Two chaos runs failed, and were not traced at first

**Found by** chaos runs 27011636 and 27012066.

Of 600 fresh runs at `fde1957`, two failed, both in good air. Both are now traced and mended, and are among the trials in `tests/lab/chaos/trials`.

- Seed 27011636 squeezed a start in [beside a link that had faded while its relays were down](a-fade-that-nobody-saw.md).
- In seed 27012066 [a recovered stream waited for its own seat](a-recovered-stream-waits-for-its-own-seat.md).
