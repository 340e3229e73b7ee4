# Junk datagrams stalled streams

**Found by** the survey of `60a44b9`.

**How it showed.** Junk at 20,000 datagrams a second stalled streams for up to 3.4 s.

**Cause.** A datagram was authenticated only when its turn in the backlog came. Junk took a step's allowance, had a queue for each random tag, and filled the backlog, which then dropped real datagrams.
The emulated radio also left its socket unread for a hop's delay, in which it overflowed.

**Fix.** `Peers.screen` checks the MAC on arrival, and junk causes no step. Datagrams from unverified epochs, which may be recordings, wait in short queues of their own. The emulated radio reads every 5 ms in a flood.

**Cost.** A real datagram's MAC is checked twice. A flood that the processor cannot even take from the socket is still jamming.

**Tests.** `tests/protocol/transport/test_floods.py`, and the last in `tests/daemon/test_strangers.py`.
