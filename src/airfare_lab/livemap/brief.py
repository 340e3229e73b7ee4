"""What the launcher tells the page's server, once."""

from msgspec import Struct


class Video(Struct, frozen=True):
    """The channel that the page can play, or else what is missing."""

    url: str | None = None
    home: str | None = None
    to: str | None = None
    missing: str | None = None
    began_at: float = 0


class Brief(Struct, frozen=True):
    title: str
    urls: list[str]  # of the relays
    video: Video
    control_url: str
    token: str | None
    listener_fd: int
