"""How a sender labels each packet with its layer, so that relays can thin a stream without reading it.

A mark also chooses a Wi-Fi queue. These were chosen by measurement (journal/marks-and-wifi-queues.md), among the few
that Linux treats alike before version 6.8 and after.
"""

MARKS = (7, 6, 5, 4, 3, 2)
"""The DSCP of each layer, base first. Higher layers share the last.

All are best effort, at one 802.11 priority, so that a radio sends them in the same aggregates. In the video queue,
senders that are hidden from each other collide again at every retry.
"""

DEMOTED_MARKS = dict(zip(MARKS[1:], (8, 9, 11, 13, 15), strict=True))
"""What upper layers wear across a congested hop. They are background, so base layers keep best effort to themselves."""


def traffic_class(layer: int) -> int:
    """What to give `IP_TOS` or `IPV6_TCLASS` for a layer's packets. The base is layer 0."""
    return MARKS[min(layer, len(MARKS) - 1)] << 2
