"""What the launcher tells the page's server, once."""

import sys
from pathlib import Path

from msgspec import Struct

PLAYER = Path(sys.prefix) / "node_modules/shaka-player/dist/shaka-player.dash.js"
"""Where `make player` installs it."""


class Relay(Struct, frozen=True):
    id: str
    x_m: float
    y_m: float
    url: str


class Link(Struct, frozen=True):
    a: str
    b: str
    channel: int


class Video(Struct, frozen=True):
    """The channel that the page can play, or else what is missing."""

    url: str | None = None
    home: str | None = None
    to: str | None = None
    missing: str | None = None
    began_at: float = 0


class Layout(Struct, frozen=True):
    """What never changes."""

    run: str  # tells an open page that another mesh has taken this one's place
    name: str
    relays: list[Relay]
    links: list[Link]
    video: Video


class Brief(Struct, frozen=True):
    layout: Layout
    control_url: str
    token: str | None
    listener_fd: int
