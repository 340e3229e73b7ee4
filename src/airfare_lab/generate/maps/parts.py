"""What a map says, whatever its format, and the notes on what it was not clear about."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import TypeAlias

Degrees: TypeAlias = tuple[float, float]
"""North and east."""

EXAMPLES = 3  # named in each note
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


class Notes:
    """Gathers remarks of one kind into one line."""

    def __init__(self) -> None:
        self._subjects: defaultdict[str, dict[str, None]] = defaultdict(dict)

    def add(self, remark: str, subject: object = None) -> None:
        self._subjects[remark].update({} if subject is None else {str(subject): None})

    def lines(self) -> tuple[str, ...]:
        return tuple(_line(remark, list(subjects)) for remark, subjects in self._subjects.items())


def printable(name: str) -> str:
    """Spells out the characters that a terminal would obey or hide."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in name)


def _line(remark: str, subjects: list[str]) -> str:
    if not subjects:
        return f"{remark}."
    shown = map(printable, subjects[:EXAMPLES])
    return f"{remark}: {len(subjects):,} ({', '.join(shown)}{', ...' if len(subjects) > EXAMPLES else ''})."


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
