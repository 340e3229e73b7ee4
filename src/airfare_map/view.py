"""What the page is told about the whole mesh: the relays' own accounts, joined into one."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from msgspec import Struct

from airfare.model.gate import GateLink
from airfare.model.status import SettingsStatus
from airfare.model.stream import State
from airfare.model.summary import NOT_SURVEYED, Contact, LinkSummary, Location, Plain
from airfare_map.directory import Directory, Health, Relay, host_of
from airfare_map.positions import Positions
from airfare_map.towers import TAIL_MARK, Branch, branches, load_of

NO_API = "Its API is not open to the mesh. Set api.host and api.read_token_file in its configuration."
DOUBTED = "A neighbour has just lost it, and the map is waiting for its answer."
UNKNOWN = "unknown"  # the state of a stream whose first relay cannot be read


class RelayView(Struct, frozen=True, omit_defaults=True):
    id: str
    health: Health
    reason: str | None = None  # for any health but `up` and `new`
    location: Location | None = None
    version: str | None = None
    observe_only: bool = False
    has_gate: bool = False
    unmanaged: tuple[str, ...] = ()  # what its gate cannot manage, and why, as sentences
    url: str | None = None
    age_s: int | None = None  # of its last answer
    keys: tuple[str, ...] = ()  # These three are fingerprints.
    common: str = ""
    own: str = ""
    households: int = 0
    unapplied: tuple[str, ...] = ()  # what its last reload could not put in force, as sentences


class LinkView(Struct, frozen=True, omit_defaults=True):
    a: str
    b: str
    channel: int | None  # None for a wire
    capacity_kbps: int | None  # of its slower direction; None if neither end can be read
    broken: bool = False
    load: float | None = None  # of its fullest group; None while it is idle
    airtime: float = 0  # the share of the air that its own streams take
    price: float = 0
    plain: Plain = Plain.NO  # For a tail, `b` is no relay.
    unknown: bool = False  # It shows no load, but an unreadable end, or households without a gate, may be using it.
    only_from: str | None = None  # The capacity is of the direction from this end, since the other cannot be read.
    gated: GateLink | None = None  # what a gate says of it, if it is one of that gate's stated links


class StreamView(Struct, frozen=True, omit_defaults=True):
    home: str
    name: str
    to: str
    state: str
    kbps: int
    layer: int
    layers: int
    path: tuple[str, ...]  # with its tail, if it has one


class View(Struct, frozen=True):
    t: float
    relays: list[RelayView]
    links: list[LinkView]
    streams: list[StreamView]

    @property
    def granted_kbps(self) -> int:
        return sum(stream.kbps for stream in self.streams)

    @property
    def fullest(self) -> float:
        return max((link.load or 0 for link in self.links), default=0)


def view(now: float, directory: Directory, positions: Positions) -> View:
    healths = {name: directory.health(relay) for name, relay in directory.relays.items()}
    summaries = [relay.summary for relay in directory.relays.values() if relay.summary]
    ends: defaultdict[tuple[str, str], dict[str, LinkSummary]] = defaultdict(dict)
    gates = [(each.name, each.gate.report) for each in summaries if each.gate and _current(healths[each.name])]
    towers = {tail: branch for name, report in gates for tail, branch in branches(name, report, healths)}
    for summary in summaries:
        for link in summary.links:
            if link.plain is Plain.TAIL:
                if (tail := summary.name + TAIL_MARK + link.to) not in towers:
                    ends[summary.name, tail][summary.name] = link
            elif link.to in healths:
                ends[min(summary.name, link.to), max(summary.name, link.to)][summary.name] = link
    return View(
        t=now,
        relays=[_relay(now, relay, healths[name], positions) for name, relay in directory.relays.items()],
        links=[_link(a, b, reports, healths) for (a, b), reports in ends.items()] + list(map(_branch, towers.values())),
        streams=[
            stream for name, relay in directory.relays.items() for stream in _streams(relay, healths[name], towers)
        ],
    )


def _current(health: Health) -> bool:
    """Whether a relay's latest summary still describes it."""
    return health in (Health.UP, Health.UNHEALTHY)


def _relay(now: float, relay: Relay, health: Health, positions: Positions) -> RelayView:
    summary = relay.summary
    settings = summary.settings if summary else SettingsStatus()
    if _current(health):
        reason = summary and summary.trouble and f"Its health check says: {summary.trouble}."
    elif relay.is_doubted and not relay.failure:
        reason = DOUBTED
    else:
        reason = relay.failure.reason if relay.failure else None if relay.urls else NO_API
    return RelayView(
        id=relay.name,
        health=health,
        reason=reason or None,
        location=positions.find(_aliases(relay)) or (summary.location if summary else None),
        version=summary.version if summary else None,
        observe_only=summary is not None and summary.observe_only,
        has_gate=bool(summary and summary.gate),
        unmanaged=tuple(summary.gate.troubles()) if summary and summary.gate and _current(health) else (),
        url=relay.urls[0] if relay.urls else None,
        age_s=None if relay.answered_at is None else round(now - relay.answered_at),
        keys=settings.keys,
        common=settings.common,
        own=settings.own,
        households=settings.households,
        unapplied=tuple(settings.troubles()) if _current(health) else (),
    )


def _aliases(relay: Relay) -> Iterator[str]:
    yield relay.name
    yield from map(host_of, relay.urls)


def _link(a: str, b: str, reports: Mapping[str, LinkSummary], healths: Mapping[str, Health]) -> LinkView:
    """An old summary shows that the link exists, and nothing more. Only an end that can be read shows it broken."""
    first = next(iter(reports.values()))
    ends = [healths[a]] if first.plain is Plain.TAIL else [healths[a], healths[b]]
    readable = [end for end in reports if _current(healths[end])]
    current = [reports[end] for end in readable]
    capacity_kbps = min((link.capacity_kbps for link in current), default=None)
    has_lost_an_end = Health.DOWN in ends and any(map(_current, ends))
    if has_lost_an_end or any(link.contact is Contact.SILENT or not link.capacity_kbps for link in current):
        return LinkView(a, b, first.channel, capacity_kbps, broken=True, plain=first.plain)
    load = max((link.load for link in current if link.load is not None), default=None)
    return LinkView(
        a,
        b,
        first.channel,
        capacity_kbps,
        load=load,
        airtime=round(sum(link.reserved_kbps / link.capacity_kbps for link in current), 3),
        price=max((link.price for link in current), default=0),
        plain=first.plain,
        unknown=load is None and (first.channel == NOT_SURVEYED or not all(map(_current, ends))),
        only_from=readable[0] if 0 < len(readable) < len(ends) else None,
    )


def _branch(branch: Branch) -> LinkView:
    way = branch.fuller
    ends, load = (branch.near, branch.places[-1]), load_of(way) if way.capacity_kbps else None
    return LinkView(
        *ends, None, way.capacity_kbps, load=load, plain=Plain.TAIL, unknown=load is None, gated=branch.link
    )


def _streams(relay: Relay, health: Health, towers: Mapping[str, Branch]) -> Iterator[StreamView]:
    """A relay that is cut off from the map may still be serving its streams, so the map does not call them stalled."""
    listed = relay.summary.streams if relay.summary else ()
    known, unknown = (listed, relay.left_out) if _current(health) else ((), listed + relay.left_out)
    for each in known:
        path = each.path
        if path and each.tail:
            tail = path[-1] + TAIL_MARK + each.tail
            path += towers[tail].places if tail in towers else (tail,)
        rate = each.kbps, each.layer, each.layers
        yield StreamView(relay.name, each.name, each.to, each.state, *rate, path)
    for each in unknown:
        if each.state is not State.STOPPED:
            yield StreamView(relay.name, each.name, each.to, UNKNOWN, 0, 0, each.layers, each.path)
