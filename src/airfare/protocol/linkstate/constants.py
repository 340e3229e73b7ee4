"""The constants that concern silent neighbours, each with its unit and its reason."""

from airfare.protocol.constants import BEAT_S, HOP_S, INQUIRY_HOPS

# A busy neighbour's links are read by a detour once it has been quiet for this long, so that a fade which comes just
# as a loss begins is still heeded within 2 s. Fast hops have the time to probe first, and lose more broadcasts.
OVERDUE_S = 2 * BEAT_S + 0.1
FAST_PROBE_S = 3 * BEAT_S + 0.1
FAST_OVERDUE_S = FAST_PROBE_S + 0.25

ASKING_S = 2.0  # admitted streams wait this long for the first reports, which is a round trip on the longest detour
FREEZE_S = 20.0  # upper layers keep out of a dark neighbour's airtime this long. The 5% is due after 30 s
PRESUMED_DEAD_S = 40.0  # starts wait this long beside a dark neighbour, or for as long as its beacons are heard
LAST_SIGN_S = INQUIRY_HOPS * HOP_S  # and this much longer, for a sign of life that is on its way

INQUIRY_GAP_S = BEAT_S  # between inquiries along a known route. Their answers are that route's heartbeats
FAST_INQUIRY_GAP_S = 0.5  # the same on fast hops, where each datagram costs more air
FRESH_GAPS = 3.5  # an answer is fresh for this many of those gaps
SUBSCRIBED_S = 2.0  # a relay that asks is sent every change for this long
DARK_INQUIRY_GAP_S = 2.0  # the longest gap between floods while a busy relay lacks answers
IDLE_INQUIRY_GAP_S = 7.0  # the gap between floods otherwise, which finds a neighbour that is back

# The limit on floods (`floods.py`)
CROWD = 8  # a flood counts as one among this many neighbours. Their repeats then make up for lost datagrams, too
MAX_FLOOD_WEIGHT = 2.0  # the most that it counts among more neighbours
DEAD_FLOOD_SHARE = 1 / 32  # how much of that counts if it may be about a dead relay
FLOOD_MEMORY_S = 20.0  # the time constant with which past floods are forgotten
FREE_FLOODS = 2.0  # so many delay no other. They allow for one death among 32 neighbours
WAIT_PER_FLOOD_S = 4.0  # each further one delays floods by this much
MAX_FLOOD_WAIT_S = PRESUMED_DEAD_S / 2 - 2  # so a neighbour is asked about twice before it is given up
SETTLING_S = 8.0  # a relay in a crowd floods nothing this soon after its start, when the air may be at its fullest
FLOOD_RECHECK_S = 0.5  # how often a flood that waits is considered again, since the wait shrinks
