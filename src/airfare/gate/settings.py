"""The `[gate]` table of a relay's configuration."""

from ipaddress import ip_address, ip_network
from typing import Annotated

from msgspec import Meta, Struct

from airfare.model.ladder import MAX_LAYERS, Ladder, check_ladder
from airfare.model.stream import Prefix

TOKEN_KBPS = 1  # the base layer of a gate's stream: so little that it never takes the room of a viewer's

CURVE: Ladder = (
    (200, 33), (250, 38.5), (315, 44), (400, 50), (500, 55), (630, 60), (800, 65.5), (1000, 70), (1250, 74.2),
    (1600, 78.4), (2000, 82), (2500, 85.2), (3200, 88.4), (4000, 91), (5000, 92.9), (6300, 94.6), (8000, 96),
    (11_000, 97.2), (16_000, 98.2), (22_000, 98.8), (32_000, 99.3), (50_000, 99.7), (70_000, 99.9), (100_000, 100),
)  # fmt: skip
"""Ordinary video on VMAF's scale, in steps of a quarter, with a long tail so that a download takes air that is free."""


class Pool(Struct, frozen=True, forbid_unknown_fields=True):
    """A block of addresses, of which each household has one prefix."""

    prefix: Prefix
    length: int  # of a household's prefix
    uploads_to: Prefix | None = None  # the gateway's address, to gate what households send and not what they receive

    def __post_init__(self) -> None:
        network = ip_network(self.prefix)
        if not network.prefixlen <= self.length <= network.max_prefixlen:
            raise ValueError(f"`length` must be from {network.prefixlen} to {network.max_prefixlen}")
        if self.uploads_to and ip_address(self.uploads_to).version != network.version:
            raise ValueError("`uploads_to` and `prefix` must both be IPv4, or both IPv6")


class GateSettings(Struct, frozen=True, forbid_unknown_fields=True):
    households: Annotated[tuple[Pool, ...], Meta(min_length=1)]
    curve: Annotated[Ladder, Meta(max_length=MAX_LAYERS - 1)] = CURVE
    weight: Annotated[float, Meta(ge=1e-6, le=1e6)] = 1.0
    heavy_kbps: Annotated[float, Meta(gt=0)] = 130  # a household that draws this much gets a stream
    quiet_s: Annotated[float, Meta(ge=1, le=300)] = 15  # and keeps it until it has drawn little for this long

    def __post_init__(self) -> None:
        check_ladder(self.curve)

    def ladder(self, light_kbps: float) -> Ladder:
        """With only its base layer a household has the light rate, so that layer is worth what the light rate is."""
        below = [quality for kbps, quality in self.curve if kbps <= light_kbps]
        first_kbps, first_quality = self.curve[0]
        light_quality = below[-1] if below else first_quality * light_kbps / first_kbps
        return ((TOKEN_KBPS, light_quality), *(layer for layer in self.curve if layer[0] > light_kbps))
