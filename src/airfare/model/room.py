"""The part of a link that streams' upper layers leave to households. Nothing here does any I/O.

Stewards share capacity only among streams. Without this room, one stream would keep its top layer while the films and
calls of the households beside it froze. Base layers and admission do not heed it, and downloads earn none of it.
"""

import math

HEADROOM = 1.5  # times what the households use, so that they can grow into their fair share
STREAM_SHARES = 2  # A stream counts as this many households, since its rate is steady and a player fetches in bursts.
STEPS = 10  # in the whole capacity. Each move of the room can change a picture.
HOLD_S = 20.0  # for which the room outlasts its need, since players rest


class HouseholdsRoom:
    def __init__(self) -> None:
        self.part = 0.0  # of the capacity
        self._needed_at = -math.inf

    def follow(self, now: float, used: float, households: float, streams: float) -> float:
        """Takes the part of the capacity that households which cannot wait use, and their weights. Returns `part`."""
        fair = households / (households + STREAM_SHARES * streams) if households and streams else 0
        wanted = min(math.ceil(STEPS * HEADROOM * used), round(STEPS * fair), STEPS - 1) / STEPS
        if wanted >= self.part or now > self._needed_at + HOLD_S:
            self.part, self._needed_at = wanted, now
        return self.part
