"""The `[radio]` table of a relay's configuration. Its `kind` chooses among these."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from airfare.model.stream import Name

Port: TypeAlias = Annotated[int, Meta(ge=1, le=65535)]
Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
Milliseconds: TypeAlias = Annotated[float, Meta(ge=0, le=10_000)]


class Peer(Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    port: Port
    channel: int = 0
    mbps: Annotated[float, Meta(ge=0, le=1e6)] | None = None  # None: it is heard, but no link joins the two
    reaches: tuple[Name, ...] = ()  # the destinations beyond it


class EmulatedSettings(Struct, frozen=True, forbid_unknown_fields=True, tag="emulated", tag_field="kind"):
    """A radio that exists only on paper: fixed links to listed peers, over UDP."""

    port: Port
    host: str = "127.0.0.1"
    peers: dict[Name, Peer] = {}
    hop_delay_ms: Milliseconds = 0
    jitter_ms: Milliseconds = 0
    loss: Share = 0
    duplicate: Share = 0


RadioSettings: TypeAlias = EmulatedSettings
