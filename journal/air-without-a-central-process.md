# Delaying datagrams without a process in the middle

**The problem.** Each control datagram must take 150 ms and more, among 1,000 processes, with no process carrying the air.
So either its sender or its receiver must hold it. The emulated radio's CPU time also counts as the relay's, against a target of
1% of a core.

**Who holds it.** A timer at the sender is the obvious way, and we did not build it. A crash would destroy the last 150 ms of
datagrams, which on a real mesh have already left, and a pause would deliver them seconds late. Those are the very moments that
the fault tests aim at. So the sender draws each copy's loss, duplication and delay, stamps it with the time at which it is due,
and sends it at once; the receiver holds it. The stamp is wall time, which several machines share. The receiver limits the wait to
the longest delay, so a wrong clock cannot hold a datagram for ever.

**Waking less.** That wakes a receiver twice, once at arrival and once when the datagram is due. But while one datagram is waiting,
whatever is sent after it can wait in the socket until that one is due, and still be within its own bound. So the socket is watched
only when nothing waits. On a generated evening of 60 relays and 25 streams, 45 s, two runs each on a busy machine:

| | mean relay's CPU s | busiest's |
| --- | --- | --- |
| always watching the socket | 0.242, 0.229 | 1.74, 1.58 |
| only when nothing waits (chosen) | 0.210, 0.210 | 1.44, 1.39 |

The price is that a datagram which drew less jitter than the one before it can be handed over with that one, up to `jitter_ms` after its own time.

**What is left.** With timers around each part, the mean relay of that run took 241 ms: 100 in the protocol, 16 to start, 36 in socket
calls, 7 reading its scripted air, and the rest in the event loop and the glue. It woke 22 times a second, and each wake cost
about 250 µs, far more than the same code takes in a tight loop. So the number of wakes is what to cut, not the work in each.

**Changes by hand.** Rebuilding every relay's script in the launcher for each click would make a click slower the larger the mesh.
Instead the launcher writes the list of changes to a file and signals the relays concerned, and each works out its own part.
