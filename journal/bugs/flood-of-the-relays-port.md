# A household's flood of port 7401 took the relay's processor

**Found by** the survey of `60a44b9`.

**How it showed.** 150,000 datagrams a second took half of a server's core, which a small board does not have. They also shared the socket's buffer with the neighbours' heartbeats.

**The cause.** The relay listens on every interface, and dropped strays only after it had read them.

**The fix.** A filter on the socket has the kernel drop whatever is not link-local on a mesh interface. That also works for a relay that only observes. `airfare_stray_datagrams` now counts the socket's drops, which include overflows. A stranger on a mesh link itself is still read.

**The test.** `test_a_households_datagrams_to_the_relays_port_never_reach_the_relay` in `tests/radio/linux/test_households.py`.
