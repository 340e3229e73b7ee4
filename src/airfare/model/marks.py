"""How a sender labels each packet with its layer, so that relays can thin a stream without reading it."""

MARKS = (34, 36, 38, 26, 28, 30, 18, 20, 22)
"""The DSCP of each layer, base first: AF41 to AF43, AF31 to AF33, AF21 to AF23. Higher layers share the last."""


def traffic_class(layer: int) -> int:
    """What to give `IP_TOS` or `IPV6_TCLASS` for a layer's packets. The base is layer 0."""
    return MARKS[min(layer, len(MARKS) - 1)] << 2
