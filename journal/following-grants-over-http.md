# How a grant reaches its sender

**The problem.** A home frees air 0.15 s after it gives a lower grant, so the grant must reach the sender at once, or the sender must
know that it may have missed one. And `curl` alone must be enough.

**Server-sent events, one connection for each stream** (but see [below](#one-connection-for-all-of-a-senders-streams)). Polling is too slow, and WebSockets are beyond plain `curl`. One connection for all
of a sender's streams would save keepalives, but then "nobody follows this stream" would need messages of its own, where now it is just a
closed connection. We built only this one. With 1,000 streams and 1,000 relays, one launcher process followed them all, and sent its
starts 2 ms late at the median and 81 ms at worst.

Three things follow from the 0.15 s:
- **A follower has a mailbox of one grant, not a queue.** A grant is state. A slow reader costs no memory, and never works through stale ones.
- **A broken connection stalls the sender at once**, without waiting out the quiet time. No cut could reach it meanwhile.
- **A sign of life is sent only after the relay has been polled.** On a timer of its own, a home that woke from a pause could vouch for a
  grant that the mesh had already given away.

**Every connection begins with a fresh version.** A sender that has stalled itself needs one. A separate request for it would race with the
connection's own events, and a `curl` user would have to know of it. The cost is one repeated grant for each connection.

**What fuzzing found.** Random bodies, names and bytes never ended a relay or drew a 500. They did show that malformed HTTP, and a body that
falsely claims to be gzip, each wrote a traceback to the log, with no token needed: a way to fill a rooftop's flash. Those are now
dropped from the log. That made us look again at the rule that any unexpected exception ends the daemon, which would have let a stranger end it through
any bug in the HTTP parser. Now only an exception that has passed through our own code does.

**The store.** SQLite checks its structure but not its rows' contents, so each row has a CRC. We flipped, one at a time, 4,704 bits in the
header, the schema and a data page. 2,544 were harmless and 2,153 were noticed. The other 7 we had not foreseen: the file read back
perfectly, but its header now said "read only", so the relay would have run for ever with every write failing. Opening now tries an empty
write, and those count as damage too.

## One connection for all of a sender's streams

**The problem.** A gateway that took 400 starts in 10 s let five senders stall on whole routes. With a connection for each stream, a home of 1,000 wrote 3,300 signs
of life a second, each from a task of its own, and a sender reset as many timers.

**A WebSocket with numbered subscriptions.** Server-sent events would have needed a second channel for joining and leaving, which races with the first. A subscription
is just what a connection was: its first grant is fresh, and a sender that has stalled itself takes a new one. So the three rules did not change, and following one
stream with `curl` is the same code with one subscription. A sign of life now moves one deadline. A stream has its own only until its first grant, and while it is in doubt.
A grant no longer vouches for other streams, or each would have to list every doubt.

On real processes, a gateway of 24 relays took about 1,300 starts in 90 s with no stall and no promise broken, though it had air for only 83 of them; and
[a gate](a-gate-for-households.md) followed 500 streams with no stall. Squeezed onto three cores, gateways of 100 and 600 relays starved their home and broke
many promises, so those runs say nothing of the connection.

A browser lets any page open a WebSocket to loopback, so a relay with no token refuses one that has an `Origin`.

## A stranger's `Expect`

aiohttp answers an unknown `Expect` header by itself, before our code can close the connection. 250 strangers then parked 1 MB of headers each, and took a relay from 45 to 516 MB.
Closing on that path too would have left the next such path open. Now aiohttp sees only the head of a connection's first request until that has been trusted, and the same
attack leaves the relay at 46 MB.
