"""The bounds on a relay's table of flows, and the times of pulses."""

from airfare.model.stream import MAX_STREAMS
from airfare.protocol.constants import BEAT_S

MAX_FLOWS = MAX_STREAMS  # a relay with this many flows lets no start in
FLOWS_PER_STREAM = 3  # an admitted stream may need an orphan, the flow that has resumed, and one that it moves to

EARLY_BEAT_S = BEAT_S - 0.1  # this long after a heartbeat, the next goes as soon as a pulse comes to be passed on
LAGGING_S = 1.6 * BEAT_S  # a next hop whose evidence is this old no longer holds back the other routes
AMPLE_LEASE_S = 4.5 * BEAT_S  # such a lease outlasts three lost heartbeats, so one copy of each is enough
LOSSY_S = 5.0  # after a loss, the pulses of a lease that is less than ample go in more copies for this long
