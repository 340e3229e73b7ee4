"""What a map says, whatever its format, and the notes on what it was not clear about."""

import math
from dataclasses import dataclass, field
from typing import TypeAlias

from airfare.model.notes import Notes

Degrees: TypeAlias = tuple[float, float]
"""North and east."""

WIRED = {"vpn", "other", "tunnel", "wireguard", "ethernet", "cable", "fiber", "fibre", "wired", "wire", "dtd"}
_COORDINATES = ("latitude", "longitude"), ("lat", "lng"), ("lat", "lon")


@dataclass(frozen=True)
class Node:
    id: str
    degrees: Degrees | None
    gateway: bool
    clients: int
    is_online: bool = True
    addresses: tuple[str, ...] = ()  # a link may name it by any of these
    label: str | None = None  # what people call it


@dataclass(frozen=True)
class Edge:
    a: str
    b: str
    wired: bool | None  # None: not stated, and taken for a radio
    delivered: float = 1.0  # share of frames; 0 if it is down
    cost: float | None = None  # by which routes are chosen
    mbps: float | None = None
    channel: int | None = None

    def __str__(self) -> str:
        return f"{self.a} - {self.b}"


@dataclass
class Parts:
    nodes: list[Node] = field(default_factory=list)
    edges: list[Edge] = field(default_factory=list)
    notes: Notes = field(default_factory=Notes)
    has_all_gateways: bool = False  # The operator has named them, so none may be guessed.

    def degrees(self, node: str, location: object) -> Degrees | None:
        """Owners type their own positions, so a bad one costs only itself. Firmware writes 0, 0 for none."""
        if not location:
            return None
        pairs = ((location.get(n), location.get(e)) for n, e in _COORDINATES) if isinstance(location, dict) else ()
        north, east = map(number, next((pair for pair in pairs if None not in pair), (None, None)))
        if north is not None and east is not None and abs(north) <= 90 and abs(east) <= 180 and (north or east):
            return north, east
        self.notes.add("Ignored positions that are incomplete, impossible or 0, 0", node)
        return None


def number(value: object) -> float | None:
    """A finite number, which may be written as text."""
    try:
        found = float(value) if isinstance(value, int | float | str) else math.nan
    except (ValueError, OverflowError):
        return None
    return found if math.isfinite(found) else None


def count_clients(clients: object) -> int:
    """Some maps count a node's clients, and others list them."""
    return len(clients) if isinstance(clients, list) else round(min(max(number(clients) or 0, 0), 1e6))
