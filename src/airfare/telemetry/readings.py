"""What a radio says, whatever its make."""

from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address, ip_address
from pathlib import Path
from typing import NamedTuple, Protocol

MOST_STATIONS = 512


class Unreadable(Exception):
    """The message is for the operator. It never has a credential, or any text that the radio has sent."""


class Peer(NamedTuple):
    """A station, or the far end of a link. Each capacity is what it would carry with the air to itself."""

    address: IPv4Address | IPv6Address | None  # the last that the radio has seen from it
    down_kbps: float | None
    up_kbps: float | None


class Reading(NamedTuple):
    peers: tuple[Peer, ...]
    airtime: float | None  # the share that is in use
    mhz: int | None
    pulse: object  # counters that change for as long as the radio's figures do


class Source(Protocol):
    async def read(self) -> Reading:
        """Raises Unreadable, or OSError."""

    async def aclose(self) -> None: ...


def positive(value: object, unit: float = 1) -> float | None:
    """A radio gives 0, or nothing, for a figure that it does not have."""
    return value * unit if isinstance(value, int) and 0 < value < 2**40 else None


def address_in(value: object) -> IPv4Address | IPv6Address | None:
    with suppress(ValueError):
        address = ip_address(str(value))
        return None if address.is_unspecified else address
    return None


def read_credentials(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig").strip("\r\n")
    except OSError as error:
        raise Unreadable(f"{path} cannot be read: {error.strerror}") from None
    except UnicodeError:
        raise Unreadable(f"{path} is not saved as UTF-8") from None
