"""The constants of flows, each with its unit and its reason."""

from airfare.model.stream import MAX_STREAMS, PROMISED_HOPS
from airfare.protocol.constants import (
    BEAT_S,
    COPY_GAP_S,
    HOP_S,
    PROBE_S,
    REACTION_S,
    ROUND_TRIP_S,
    SLOW_DOWN_S,
    STALL_S,
    SURVEY_S,
)

MAX_FLOWS = MAX_STREAMS  # a relay with this many flows lets no start in
FLOWS_PER_STREAM = 3  # an admitted stream may need an orphan, the flow that has resumed, and one that it moves to
LONGEST_DROP_S = STALL_S - 0.2  # a relay thins an active stream to nothing for at most this long
SLOWEST_ROUTE_S = PROMISED_HOPS * HOP_S  # one way. News of a fade or a break cannot cross a slower route in time
DELAY_ERROR_S = 3 * COPY_GAP_S  # lost copies of polls can make a route seem this much slower than it is
SLOWNESS_STANDS_S = 3.0  # before a start is refused, its slow hops have this long to be measured again
HOPELESS_ROUTE_S = REACTION_S - SLOW_DOWN_S  # on a slower route, even a guard's own preemption reaches the sender late
RECOVERED_ROUTE_S = (SLOWEST_ROUTE_S + HOPELESS_ROUTE_S) / 2  # a stream that has stalled for that resumes under this

# Breaks
LONGEST_SILENCE_S = HOPELESS_ROUTE_S - SURVEY_S  # from a relay's last datagram until the home stalls its streams
UNHEARD_BREAK_S = 2 * HOP_S + SLOW_DOWN_S  # senders have this much longer to stop after a relay's quick restart
BREAK_CLEARS_S = 1.0  # the wait before a start is refused as unreachable, as a relay may only just be back
BREAK_STANDS_S = 3.0  # the least such wait if a neighbour is silent, since it may only be paused, or in bad air

# Pulses
LEASE_S = STALL_S - 0.02  # a home trusts a route for this long after a pulse set out on it
LEAST_LEASE_S = PROBE_S  # a shorter one would end before the next pulse had reached the sender
CLOCK_DRIFT = 0.001  # the most by which two relays' clocks differ in rate
SPARE_STANDS_S = (STALL_S - LEASE_S) / CLOCK_DRIFT  # so long, a hop's slowing cannot pass for drift and put off a stall
EARLY_BEAT_S = BEAT_S - 0.1  # this long after a heartbeat, the next goes as soon as a pulse comes to be passed on
LAGGING_S = 1.6 * BEAT_S  # a next hop whose evidence is this old no longer holds back the other routes
DRY_S = 2.2 * BEAT_S  # a next hop that has sent no pulse for this long has missed two heartbeats
AMPLE_LEASE_S = 4.5 * BEAT_S  # such a lease outlasts three lost heartbeats, so one copy of each is enough
ASKED_AGAIN_S = PROBE_S + ROUND_TRIP_S  # a lease with less left may end before a probe has made up for a lost pulse
LOSSY_S = 5.0  # after a loss, the pulses of a lease that is less than ample go in more copies for this long
