"""Facts about 802.11n at 20 MHz with one spatial stream, and about how Linux uses it."""

SENSED_DBM = -82.0  # ns-3 neither decodes nor defers to anything weaker
NOISE_FLOOR_DBM = -101.0  # ... and it ignores anything weaker than this
SILENT_DBM = -200.0
MCS_DBM = (-82, -79, -77, -74, -70, -66, -65, -64)  # the standard's least sensitivities
ALONE_MBPS = {3: 23.8, 4: 35.8, 5: 47.6, 6: 53.4, 7: 59.4}  # by MCS: the payload that ns-3 carries on a lone link

_RFC_8325 = {10: 0, 12: 0, 14: 0, 16: 0, 18: 3, 20: 3, 22: 3, 24: 4, 26: 4, 28: 4, 30: 4, 44: 6, 46: 6, 48: 7}


def best_mcs(dbm: float) -> int:
    return max((mcs for mcs, needed in enumerate(MCS_DBM) if needed <= dbm), default=0)


def priority_of(dscp: int, before_linux_6_8: bool = False) -> int:
    """The 802.11 priority that Linux gives a mark. 1 and 2 are background, 0 and 3 best effort, 4 and 5 video."""
    top_bits = dscp >> 3
    return top_bits if before_linux_6_8 else _RFC_8325.get(dscp, top_bits)
