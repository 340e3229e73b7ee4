"""The `[[gate.radios]]` tables of a relay's configuration."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated
from urllib.parse import SplitResult, urlsplit

from msgspec import Meta, Struct
from msgspec.structs import force_setattr

from airfare.model.text import tidy

MOST_RADIOS = 2000


class Make(StrEnum):
    AIRMAX = "airmax"
    AIRFIBER = "airfiber"
    OPENWRT = "openwrt"
    ROUTEROS = "routeros"

    @property
    def schemes(self) -> tuple[str, ...]:
        return ("snmp",) if self in (Make.AIRMAX, Make.AIRFIBER) else ("https", "http")


class PolledRadio(Struct, frozen=True, forbid_unknown_fields=True):
    """The radio at the gateway's end of a stated link."""

    link: str
    kind: Make
    url: str
    credentials_file: Path  # an SNMP community, or USER:PASSWORD
    interface: str | None = None  # on OpenWrt or RouterOS
    ca_file: Path | None = None  # the certificate that signed its own
    poll_s: Annotated[float, Meta(ge=0.5, le=30)] = 2

    def __post_init__(self) -> None:
        """The message leaves out the URL, which may have a password in it."""
        force_setattr(self, "link", tidy(self.link))
        if "@" in self.url:
            raise ValueError("a radio's `url` must have no user or password, which belong in `credentials_file`")
        if self.place.scheme not in self.kind.schemes or not self.place.hostname or self.place.port == 0:
            raise ValueError(f"the `url` of a radio of the kind {self.kind} is like {self.kind.schemes[0]}://10.1.0.2")
        if bool(self.interface) == (self.place.scheme == "snmp"):
            raise ValueError("`interface` is needed for the kinds openwrt and routeros, and for no other")

    @property
    def place(self) -> SplitResult:
        return urlsplit(self.url)
