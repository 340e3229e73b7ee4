"""When the next relay gets packets of a stream that this one has never seen. Nothing here does any I/O.

Offloading in hardware can hide packets from every counter of the router that forwards them, but not from the next.
So a relay that gets far more of a stream's packets from a neighbour than that has reported sends it their number.
"""

from dataclasses import dataclass

from airfare.radio.linux.arrival.reports import MOST_PACKETS

FACTOR = 4  # Two routers may count an offloaded packet's segments differently.
LEAST_PACKETS = 40
MOST_QUEUED = 2000  # packets that may still be on their way, however long ago they left


def is_surplus(received: int, reported: int) -> bool:
    return received > FACTOR * reported


@dataclass(slots=True)
class Surplus:
    _credit: int = 0  # for the packets that have left, and that the next relay may yet count
    _is_counting: bool = False

    def note_departures(self, packets: int) -> None:
        self._credit, self._is_counting = min(self._credit + FACTOR * packets, MOST_QUEUED), True

    def note_gap(self) -> None:
        """For a while, what has left was not counted."""
        self._credit = MOST_QUEUED * self._is_counting

    def shows_a_bypass(self, received: int) -> bool:
        """Takes what the next relay has reported. More than two reports at once have piled up while we were paused."""
        self._credit -= min(received, 2 * MOST_PACKETS)
        if is_bypassed := self._credit <= -LEAST_PACKETS:
            self._credit = 0
        return is_bypassed
