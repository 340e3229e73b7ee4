"""Works out who is asking, where they are, and what for."""

import re
import socket
import struct
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_address, ip_network
from typing import TypeAlias, TypeVar
from urllib.parse import unquote

import msgspec
from aiohttp import web

from airfare.model.stream import Name, Port
from airfare_video.errors import Missing
from airfare_video.manifests import names
from airfare_video.manifests.names import Mark
from airfare_video.manifests.title import Part, path_of
from airfare_video.origin.routes import IPV6_HOUSEHOLD, SharedPrefixes
from airfare_video.sources.source import ONE_RANGE, Source
from airfare_video.sources.village import AUDIENCE
from airfare_video.viewers.audience import Audience
from airfare_video.viewers.booking import Place
from airfare_video.viewers.household import Household

Subnet: TypeAlias = IPv4Network | IPv6Network
Value = TypeVar("Value")

HTTPS_PORT = 443
MAX_SID = 64
IN_TOWN = "airfare-in-town"
"""In the URL of a channel that the viewer's village will not take, so that the town does not send it back there."""
AS_IS = "airfare-as-is"
"""In the URL at which a browser refreshes a live DASH manifest, if it is not steered."""
FROM_VILLAGE = "airfare-village"
"""In that URL too, if the browser is watching from its village."""
TCP_INFO_MIN_RTT = struct.Struct("148xI")
"""Where Linux's `tcp_info` has the shortest round trip, in microseconds."""
PROXYS_ROUND_TRIP = "X-Forwarded-Rtt"
"""From a proxy to its viewer, in microseconds. The origin's own connection says nothing of that."""
_RELAY, _SCREEN = re.compile(r"/to/([^/]+)(?=/)"), re.compile(r"/screen/([\w-]{1,64})(?=/)")
_CMCD_MEMBER = re.compile(r'([a-z][\w.-]*)(?:=("(?:[^"\\]|\\.)*"|[^,]*))?')


@dataclass(frozen=True)
class Ask:
    request: web.Request
    address: str
    household: Household
    screen: str  # its name; empty for all of an address's players that give none
    prefix: str  # of the URL's path; it says who is asking, so the URLs in an answer keep it
    ref: str
    credentials: Mapping[str, str]  # headers for the source, which decides who may watch
    mark: Mark | None
    variant_of: str | None  # the title from whose playlist the player has this URL, if it is not steered
    is_proxied: bool = False  # by a proxy that is trusted

    @property
    def part(self) -> Part:
        byte_range = self.request.headers.get("Range", "").lower()
        # ffmpeg asks for a whole file as a range. No `If-Range` can match, as the origin gives out no validators.
        is_whole = byte_range == "bytes=0-" or "If-Range" in self.request.headers or not ONE_RANGE.fullmatch(byte_range)
        return Part(self.ref, None if is_whole else byte_range)

    @property
    def target(self) -> str:
        """What to ask another origin for in its place. It keeps the parameters that are for an origin."""
        _, mark, query = self.request.raw_path.partition("?")
        return self.prefix + path_of(self.ref) + mark + query

    def with_our_query(self, url: str) -> str:
        """For a redirect within this origin, after which the town must still keep the viewer."""
        return names.with_query(url, IN_TOWN) if IN_TOWN in self.request.query else url

    @property
    def is_from_village(self) -> bool:
        """So it claims. That earns it nothing unless it comes from a village's address."""
        return AUDIENCE in self.request.headers

    @property
    def round_trip_s(self) -> float:
        """The shortest that the kernel has measured on this connection, or that a proxy has lately told of."""
        if self.is_proxied:
            return self.household.round_trips.least_s
        if (tcp := self.request.get_extra_info("socket")) is None:
            return 0
        info = tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_MIN_RTT.size)
        return float(TCP_INFO_MIN_RTT.unpack(info)[0]) / 1e6


@dataclass(frozen=True)
class Places:
    """How to tell where a viewer is."""

    relays: Mapping[Subnet, str] = field(default_factory=dict)
    # Off, since it takes a viewer's word. `--any-relay`, in cli.py, says what it gains and when to turn it on.
    any_relay: bool = False  # viewers may name their relay, in the address `/to/RELAY/...`
    proxies: Sequence[Subnet] = ()  # those whose X-Forwarded-For is believed
    lengths: Mapping[Subnet, int] = field(default_factory=dict)  # of the prefix that each household of a subnet has
    shared: SharedPrefixes = field(default_factory=SharedPrefixes)

    def household_of(self, address: str) -> str:
        """The prefix of all its household's addresses, or the address itself if it is the only one."""
        parsed = _parse(address.partition("%")[0])
        usual = IPV6_HOUSEHOLD if self._has_a_prefix(parsed) else parsed.max_prefixlen
        length = next(iter(narrowest_first(self.lengths, str(parsed))), usual)
        return str(parsed if length == parsed.max_prefixlen else ip_network((parsed, length), strict=False))

    def is_proxy(self, address: str) -> bool:
        return bool(address) and any(_parse(address) in subnet for subnet in self.proxies)

    async def read(
        self, request: web.Request, audience: Audience, source: Source, is_village: Callable[[str], bool]
    ) -> Ask:
        """Raises an HTTP error or VideoError. A village's origin is a household of its own, wherever it stands."""
        path, _, query = request.raw_path.partition("?")
        to = _RELAY.match(path) if self.any_relay else None
        try:
            address = self._address(request)
            relay = unquote(to[1]) if to else next(iter(narrowest_first(self.relays, address)), None)
            household = address if is_village(address) else self.household_of(address)
            place = Place(household, relay and msgspec.convert(relay, Name), self._server_port(request), address)
        except (ValueError, msgspec.ValidationError):
            raise web.HTTPBadRequest(text="The request names no relay or address that could exist.") from None
        prefix, screen = to[0] if to else "", _session_id(request)
        kept = "&".join(parameter for parameter in query.split("&") if not parameter.startswith(names.OUR_PARAMETERS))
        ref = source.canonical(path.removeprefix(prefix) + (f"?{kept}" if kept else ""))
        if not ref.startswith("/") or "/." in path_of(ref):  # It would seem to be in one title's folder, and leave it.
            raise Missing
        credentials = {name: request.headers[name] for name in ["Authorization"] if name in request.headers}
        # `/screen/NAME` names the viewer's screen, unless the source has the file in a folder of that name.
        if (named := _SCREEN.match(ref)) and not any(
            [await source.has(it, credentials) for it in names.sources_of(ref)]
        ):
            prefix, screen, ref = prefix + named[0], named[1], ref.removeprefix(named[0])
        if "airfare-segment-of" in request.query:  # Release 1.1 sent other renditions under such a URL.
            raise Missing("The video's server has been upgraded. Open the video again.")
        mark, variant_of = Mark.parse(request.query, ref), names.title_of_variant(request.query)
        its, is_proxied = audience.household(place), self.is_proxy(request.remote or "")
        if is_proxied and (round_trip_us := request.headers.get(PROXYS_ROUND_TRIP, "")[:9]).isdecimal():
            its.round_trips.note(int(round_trip_us) / 1e6)
        return Ask(request, address, its, screen, prefix, ref, credentials, mark, variant_of, is_proxied)

    def _has_a_prefix(self, address: IPv4Address | IPv6Address) -> bool:
        """Whether its household has a whole /64. It has not if parts of that lie in different places."""
        if isinstance(address, IPv4Address) or address.is_loopback:
            return False
        prefix = IPv6Network((address, IPV6_HOUSEHOLD), strict=False)
        parts = (subnet for subnet in self.relays if subnet.prefixlen > IPV6_HOUSEHOLD)
        return address not in self.shared and not any(part.network_address in prefix for part in parts)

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


def _session_id(request: web.Request) -> str:
    """The `sid` of the player's CMCD (CTA-5004), sent either way; empty if it sends none."""
    members = dict(_CMCD_MEMBER.findall(request.headers.get("CMCD-Session") or request.query.get("CMCD", "")))
    return str(members.get("sid", "")).strip('"')[:MAX_SID]


def _parse(address: str) -> IPv4Address | IPv6Address:
    parsed = ip_address(address)
    return getattr(parsed, "ipv4_mapped", None) or parsed
