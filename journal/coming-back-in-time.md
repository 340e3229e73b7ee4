# How soon a stream comes back

**The aim** was to have a stalled stream running again within one round trip of its path, plus 0.5 s, of the route's being whole. It is met on average when a link or a partition mends. It is missed when a relay restarts.

[The script](experiments/time_to_come_back.py) puts a fault at every place of a path, on four seeds, at 160 ms a hop and a loss of 1%. Each cell has the mean and the worst time **beyond one round trip**, in seconds.
After 20 s the relays beyond the break have forgotten the stream, and after 4 s they have not.

| fault | 2 hops, 4 s | 2 hops, 20 s | 4 hops, 4 s | 4 hops, 20 s | 7 hops, 4 s | 7 hops, 20 s |
| --- | --- | --- | --- | --- | --- | --- |
| a link goes down | 0.29 (0.41) | 0.38 (0.44) | 0.20 (0.68) | 0.24 (0.56) | −0.16 (0.56) | −0.02 (0.56) |
| a partition | 0.34 (0.59) | 0.39 (0.50) | 0.23 (0.73) | 0.22 (0.61) | 0.10 (1.19) | −0.02 (0.59) |
| a relay crashes | 0.79 (0.96) | 0.77 (0.96) | 0.46 (0.65) | 0.62 (1.18) | 0.11 (0.50) | 0.34 (0.86) |
| a relay is paused | 0.98 (1.17) | 0.97 (1.18) | 0.67 (0.87) | 0.80 (1.06) | 0.34 (0.74) | 0.57 (1.07) |
| the home crashes | 1.32 (1.33) | 1.63 (1.65) | 1.30 (1.31) | 1.65 (1.70) | 1.30 (1.31) | 1.62 (1.64) |
| the home is paused | 0.83 (1.09) | 0.87 (0.89) | 0.53 (0.55) | 0.87 (0.88) | 0.54 (0.55) | 0.85 (0.89) |

A time can be negative, because the hops before a break need not be asked again.

## What it takes

Traces show that the relays hardly wait for any timer. The time is flights of datagrams, and each is there for a reason of safety.

| step | takes | why it cannot be left out |
| --- | --- | --- |
| A relay that has restarted and its neighbour verify each other. | 3 hops, 0.48 s | Otherwise a recorded datagram could be played back. |
| The last link's new budget is echoed. | 4 hops, of which the round trip covers 2: 0.32 s more | Otherwise two guards could take the same air. |
| A home catches up with its witnesses, before it lays any path. | 1.3 s with its handshake | Its disk may be old, and a stream that was stopped would claim its seat and preempt others. |
| A relay that was paused reads its radio afresh. | about 0.2 s | It could act on a fade that has ended. |

The first two alone are 0.8 s, so at 160 ms a hop the aim is out of reach after a restart near the home. We considered two shortcuts, and built neither. A neighbour could send its flows to a life that it has not yet verified, which
would save 0.32 s but let a recording draw whole tables out of it. And a stalled stream could keep its budgets, which would save the echo only in short outages, and would keep that air from the streams that are running.
