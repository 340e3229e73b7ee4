"""Works out who is asking, where they are, and what for."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_address
from typing import TypeAlias, TypeVar
from urllib.parse import unquote

import msgspec
from aiohttp import web

from airfare.model.stream import Name, Port
from airfare_video.manifests.title import Part
from airfare_video.origin import cmcd
from airfare_video.sources.village import Referral
from airfare_video.viewers.booking import Screen

Subnet: TypeAlias = IPv4Network | IPv6Network
Value = TypeVar("Value")

HTTPS_PORT = 443
_PATH = re.compile(r"(?P<prefix>(?:/to/(?P<relay>[^/]+))?(?:/screen/(?P<screen>[\w-]{1,64}))?)(?P<path>/.*)")
_OURS = ("CMCD=", "airfare-")
"""Query parameters that are for the origin, and not for its source."""


@dataclass(frozen=True)
class Ask:
    request: web.Request
    screen: Screen
    prefix: str  # of the URL's path; it says who is asking, so the URLs in an answer keep it
    ref: str
    referral: Referral | None
    credentials: Mapping[str, str]  # headers for the source, which decides who may watch

    @property
    def part(self) -> Part:
        return Part(self.ref, self.request.headers.get("Range"))

    @property
    def resumes(self) -> bool:
        """It asks for the rest of a file, whose first bytes it already has."""
        return self.part.byte_range not in (None, "bytes=0-")


@dataclass(frozen=True)
class Places:
    """How to tell where a viewer is."""

    relays: Mapping[Subnet, str] = field(default_factory=dict)
    any_relay: bool = False  # viewers may name their relay, in the address `/to/RELAY/...`
    proxies: Sequence[Subnet] = ()  # those whose X-Forwarded-For is believed

    def is_proxy(self, address: str) -> bool:
        return any(_parse(address) in subnet for subnet in self.proxies)

    def read(self, request: web.Request) -> Ask:
        """Raises an HTTP error."""
        path, _, query = request.raw_path.partition("?")
        found = _PATH.fullmatch(path)
        if not found or (found["relay"] and not self.any_relay):
            raise web.HTTPNotFound
        try:
            address = self._address(request)
            # With no relay named, the address itself is the destination, which is how a real mesh names places.
            to = unquote(found["relay"] or "") or next(iter(narrowest_first(self.relays, address)), address)
            sid = found["screen"] or cmcd.session_id(request.query, request.headers)
            screen = Screen(address, sid, msgspec.convert(to, Name), self._server_port(request))
            referral = Referral.read(request.query)
        except (ValueError, msgspec.ValidationError):
            raise web.HTTPBadRequest(text="The request names no relay, address or segment that could exist.") from None
        kept = "&".join(parameter for parameter in query.split("&") if not parameter.startswith(_OURS))
        ref = f"{found['path']}?{kept}" if kept else found["path"]
        credentials = {name: request.headers[name] for name in ["Authorization"] if name in request.headers}
        return Ask(request, screen, found["prefix"], ref, referral, credentials)

    def _server_port(self, request: web.Request) -> int:
        """Behind a proxy, the packets that cross the mesh are the proxy's."""
        if self.is_proxy(request.remote or ""):
            return int(msgspec.convert(int(request.headers.get("X-Forwarded-Port", HTTPS_PORT)), Port))
        return int(request.get_extra_info("sockname", ("", HTTPS_PORT))[1])

    def _address(self, request: web.Request) -> str:
        """Each proxy adds the address that it was called from, so all before the last stranger's may be forged."""
        forwarded = ",".join(request.headers.getall("X-Forwarded-For", ())).replace(",", " ").split()
        address = request.remote or ""
        while forwarded and self.is_proxy(address):
            address = forwarded.pop()
        return str(_parse(address.partition("%")[0]))


def narrowest_first(table: Mapping[Subnet, Value], address: str) -> list[Value]:
    """What the table has for the subnets that hold an address."""
    subnets = [subnet for subnet in table if ip_address(address) in subnet]
    return [table[subnet] for subnet in sorted(subnets, key=lambda subnet: -subnet.prefixlen)]


def _parse(address: str) -> IPv4Address | IPv6Address:
    parsed = ip_address(address)
    return getattr(parsed, "ipv4_mapped", None) or parsed
