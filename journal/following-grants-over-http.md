# How a grant reaches its sender

**The problem.** A home frees air 0.15 s after it gives a lower grant, so the grant must reach the sender at once, or the sender must
know that it may have missed one. And `curl` alone must be enough.

**Server-sent events, one connection for each stream.** Polling is too slow, and WebSockets are beyond plain `curl`. One connection for all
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
