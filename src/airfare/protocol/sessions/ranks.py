"""Ranks a start by the mesh's time, so that no stream comes first because some clock is wrong."""

from msgspec.structs import replace

from airfare.model.stream import Start
from airfare.protocol.sessions.constants import CLOCK_AHEAD_S, HELD_UP_TRANSIT_S, TRANSIT_S
from airfare.protocol.transport.peers import Peers


def ranked(start: Start, came_at: float, peers: Peers) -> Start:
    """A sender's clock is believed if it dates the request just before its arrival. Otherwise only its age counts."""
    if start.sender_time is None:
        return start
    arrival, asked_at = came_at + peers.mesh_time.offset_s, start.stream.asked_at
    transit_s = HELD_UP_TRANSIT_S if peers.pace.held_up_at > came_at - HELD_UP_TRANSIT_S else TRANSIT_S
    is_believed = arrival - transit_s <= start.sender_time <= arrival + CLOCK_AHEAD_S
    if is_believed and asked_at <= arrival + CLOCK_AHEAD_S:
        return start
    age_s = min(max(start.sender_time - asked_at, 0), 1e11)
    return replace(start, stream=replace(start.stream, ranked_at=arrival - age_s))
