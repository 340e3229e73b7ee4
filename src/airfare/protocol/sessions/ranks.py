"""Ranks a start by the mesh's time, so that no stream comes first because some clock is wrong."""

from msgspec.structs import replace

from airfare.model.stream import Start
from airfare.protocol.sessions.constants import CLOCK_AHEAD_S, TRANSIT_S
from airfare.protocol.transport.peers import Peers


def ranked(start: Start, came_at: float, peers: Peers) -> Start:
    """A sender's clock is believed if it dates the request just before its arrival. Otherwise only its age counts.

    An age reaches back no further than the last jump of the mesh's time, or the home's restart. The time may have been
    set back in a power cut, and a start that has waited through that must not pass the streams from before it.
    """
    if start.sender_time is None:
        return start
    arrival, asked_at = came_at + peers.mesh_time.offset_s, start.stream.asked_at
    transit_s = TRANSIT_S + came_at - peers.pace.unread_since(came_at)
    is_believed = arrival - transit_s <= start.sender_time <= arrival + CLOCK_AHEAD_S
    if is_believed and asked_at <= arrival + CLOCK_AHEAD_S:
        return start
    age_s = max(min(start.sender_time - asked_at, came_at - peers.mesh_time.steady_since, 1e11), 0)
    return replace(start, stream=replace(start.stream, ranked_at=arrival - age_s))
