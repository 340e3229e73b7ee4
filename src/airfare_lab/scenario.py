"""A scenario: a mesh, its air, and what happens to it. Times are seconds from its start."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Literal, TypeAlias

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType, field

from airfare.model.ladder import Kbps, Ladder, check_ladder
from airfare.model.stream import MAX_HOPS, MAX_NAME_BYTES, PROMISED_HOPS, Name
from airfare.radio.routes import address_behind
from airfare_lab.files import BadFile, read_text, write_bytes

WARM_UP_S = 5.0
"""Relays are up for this long before time 0."""

Amount: TypeAlias = Annotated[float, Meta(ge=0, le=1e9)]
Positive: TypeAlias = Annotated[float, Meta(gt=0, le=1e9)]
Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
Channel: TypeAlias = Annotated[int, Meta(ge=0, lt=2**31)]
Dbm: TypeAlias = Annotated[float, Meta(ge=-1000, le=0)]
Mcs: TypeAlias = Annotated[int, Meta(ge=0, le=7)]
Disk: TypeAlias = Literal["kept", "empty", "old"]


class Control(Struct, frozen=True):
    """What the air does to each copy of a control datagram."""

    hop_delay_ms: Amount = 150.0
    jitter_ms: Amount = 0.0
    loss: Share = 0.0
    duplicate: Share = 0.0


class Site(Struct, frozen=True):
    """A relay, and where it stands."""

    id: Name
    x_m: float = 0.0
    y_m: float = 0.0
    plain: bool | UnsetType = UNSET  # it is a router with no relay, and its one link is a tail


class Fade(Struct, frozen=True):
    """From `t` on, a link has this signal and this fixed rate. None is what it began with."""

    t: Amount
    dbm: Dbm | None = None
    mcs: Mcs | None = None


class Signal(Struct, frozen=True):
    """What each of two relays receives of the other, on any channel that they share."""

    a: str
    b: str
    dbm: Dbm


class Link(Struct, frozen=True, omit_defaults=True):
    a: str
    b: str
    channel: Channel
    cost: Positive
    mbps: tuple[tuple[Amount, Amount], ...]  # a step function: from when, and the capacity
    back: Positive = 1.0  # the capacity from `b` to `a`, as a multiple of `mbps`
    mcs: Mcs | None = None  # this and `fades` are for the 802.11 air
    fades: tuple[Fade, ...] = ()


class Hearing(Struct, frozen=True, omit_defaults=True):
    a: str
    b: str
    channel: Channel
    spans: tuple[tuple[Amount, Amount], ...] | None = None  # None: always. One that reaches the run's end never ends.


class _Event(Struct, frozen=True, tag_field="do", tag=str.lower):
    t: Amount


class Start(_Event, frozen=True):
    stream: Name
    home: str = field(name="from")
    to: str
    ladder: str
    priority: Annotated[int, Meta(ge=-(2**31), lt=2**31)] = 0
    weight: Annotated[float, Meta(ge=1e-6, le=1e6)] = 1.0


class Cap(_Event, frozen=True):
    stream: str
    kbps: Kbps | None


class Stop(_Event, frozen=True):
    stream: str


class Crash(_Event, frozen=True):
    relay: str


class Restart(_Event, frozen=True):
    relay: str
    disk: Disk = "kept"


class Pause(_Event, frozen=True):
    relay: str


class Resume(_Event, frozen=True):
    relay: str


class Partition(_Event, frozen=True):
    side: tuple[str, ...]


class Heal(_Event, frozen=True):
    pass


StreamEvent: TypeAlias = Start | Cap | Stop
RelayFault: TypeAlias = Crash | Restart | Pause | Resume
Fault: TypeAlias = RelayFault | Partition | Heal
Event: TypeAlias = StreamEvent | Fault


class Scenario(Struct, frozen=True, kw_only=True):
    format: Literal["airfare-scenario/1"] = "airfare-scenario/1"
    name: str = "unnamed"
    seed: int = 1
    duration_s: Positive
    reroute_s: Amount | None = None
    max_hops: Annotated[int, Meta(ge=1, le=MAX_HOPS)] = PROMISED_HOPS
    control: Control = Control()
    fences: bool = True  # off for relays that only observe, whose streams never wait for other traffic to slow down
    relays: tuple[Site, ...]
    links: tuple[Link, ...]
    hears: tuple[Hearing, ...] = ()
    ladders: dict[str, Ladder] = {}
    events: tuple[Event, ...] = ()
    # The rest is for the 802.11 air.
    signals: tuple[Signal, ...] = ()
    # Gains: where senders are hidden, utility rose from 5.96 to 7.00. Off because it costs 4 to 12% of the air
    # elsewhere, and relays turn it on where they need it. Turn it on to model an operator who has. See
    # journal/choosing-rts.md.
    rts: bool = False  # the operator has turned RTS/CTS on at every radio
    choose_rts: bool = True  # otherwise each relay turns it on where it finds hidden senders
    # Gains realism: rates follow the signal. One village lost 0.06% of its packets with it; the difference that it
    # makes was not measured. Off so that a link has the rate that its scenario gives. Turn it on to test how capacity
    # is learned. See journal/learning-capacity.md.
    minstrel: bool = False  # Minstrel-HT chooses rates, in place of each link's `mcs`
    # Gains a test of relays that have only probes: one fade lost 1.59% of packets, against 1.34%. Off because it models
    # the poorer hardware. Turn it on to plan for radios on a cable. See journal/learning-capacity.md.
    bridged: bool = False  # relays cannot read their radios' counters, or change their settings
    # Gains a test of faint neighbours, whose beacons come and go. Off because the model has been checked against no
    # real radio. Turn it on for links through trees. See journal/neighbours-at-the-edge-of-reach.md.
    rician_db: float | None = None  # signals fade fast, with a steady ray that is this much over the scattered ones
    # Gains a test with Linux's own queue, which drops packets that wait. Off because the model has been checked against
    # no real radio. Turn it on when you change how queues or losses are read. See journal/a-brake-for-fades.md.
    codel: bool = False  # drivers queue and drop packets as Linux's mac80211 does

    @property
    def plain_routers(self) -> frozenset[str]:
        return frozenset(site.id for site in self.relays if site.plain)


def load(path: Path) -> Scenario:
    """Raises BadFile."""
    try:
        scenario = msgspec.json.decode(read_text(path), type=Scenario)
        check(scenario)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise BadFile(f"{path}: {error}") from None
    return scenario


def save(scenario: Scenario, path: Path) -> None:
    write_bytes(path, msgspec.json.encode(scenario) + b"\n")


def check(scenario: Scenario) -> None:
    """Raises ValueError at the first thing that is wrong although its type is right."""
    relays = {site.id for site in scenario.relays}
    for problems in (
        _relay_problems(scenario),
        _air_problems(scenario, relays),
        _ladder_problems(scenario),
        _stream_problems(scenario, relays),
        _fault_problems(scenario, relays),
        _plain_router_problems(scenario),
    ):
        for where, what in problems:
            raise ValueError(f"{what} - at `$.{where}`")


_Problems: TypeAlias = Iterator[tuple[str, str]]


def _unknown(relays: set[str], where: str, name: str) -> _Problems:
    if name not in relays:
        yield where, f"There is no relay {name!r}"


def _relay_problems(scenario: Scenario) -> _Problems:
    if not scenario.relays:
        yield "relays", "A mesh needs a relay"
    seen: set[str] = set()
    for i, site in enumerate(scenario.relays):
        if site.id in seen:
            yield f"relays[{i}].id", f"Relay {site.id!r} is listed twice"
        if len(address_behind(site.id)) > MAX_NAME_BYTES:
            yield f"relays[{i}].id", f"The id is too long for its household's address, {address_behind(site.id)!r}"
        seen.add(site.id)


def _pair_problems(relays: set[str], where: str, pair: Link | Hearing | Signal) -> _Problems:
    yield from _unknown(relays, f"{where}.a", pair.a)
    yield from _unknown(relays, f"{where}.b", pair.b)
    if pair.a == pair.b:
        yield f"{where}.b", "The two ends must differ"


def _air_problems(scenario: Scenario, relays: set[str]) -> _Problems:
    joined: set[frozenset[str]] = set()
    for i, link in enumerate(scenario.links):
        yield from _pair_problems(relays, f"links[{i}]", link)
        if (ends := frozenset((link.a, link.b))) in joined:
            yield f"links[{i}]", f"A link already joins {link.a!r} and {link.b!r}"
        joined.add(ends)
        if not link.mbps or link.mbps[0][0] != 0:
            yield f"links[{i}].mbps", "The first step must be at time 0"
        if any(early[0] > late[0] for early, late in pairwise(link.mbps)):
            yield f"links[{i}].mbps", "Steps must be sorted by time"
    for i, signal in enumerate(scenario.signals):
        yield from _pair_problems(relays, f"signals[{i}]", signal)
    for i, hearing in enumerate(scenario.hears):
        yield from _pair_problems(relays, f"hears[{i}]", hearing)
        if any(begin > end for begin, end in hearing.spans or ()):
            yield f"hears[{i}].spans", "A span cannot end before it begins"


def _plain_router_problems(scenario: Scenario) -> _Problems:
    plain = scenario.plain_routers
    tails = [{link.a, link.b} for link in scenario.links if link.a in plain or link.b in plain]
    for i, site in enumerate(scenario.relays):
        if site.plain and [len(ends - plain) for ends in tails if site.id in ends] != [1]:
            yield f"relays[{i}].plain", "A plain router needs exactly one link, which must lead to a relay"
    for i, hearing in enumerate(scenario.hears):
        if hearing.a in plain or hearing.b in plain:
            yield f"hears[{i}]", "A plain router sends no beacons, so no relay can know that it hears one"
    for i, event in enumerate(scenario.events):
        if isinstance(event, Start) and event.home in plain:
            yield f"events[{i}].from", "A stream cannot start at a plain router"
        is_cut_off = isinstance(event, Partition) and any(len(ends.difference(event.side)) == 1 for ends in tails)
        if is_cut_off or (isinstance(event, RelayFault) and event.relay in plain):
            yield f"events[{i}]", "A plain router can fail only by its link's capacity falling to 0"


def _ladder_problems(scenario: Scenario) -> _Problems:
    for name, ladder in scenario.ladders.items():
        try:
            check_ladder(ladder)
        except ValueError as error:
            yield f"ladders[{name!r}]", str(error).capitalize()


def _stream_problems(scenario: Scenario, relays: set[str]) -> _Problems:
    base_kbps: dict[str, Kbps] = {}
    for i, event in enumerate(scenario.events):
        if i and event.t < scenario.events[i - 1].t:
            yield f"events[{i}].t", "Events must be sorted by time"
        if isinstance(event, Start):
            yield from _unknown(relays, f"events[{i}].from", event.home)
            yield from _unknown(relays, f"events[{i}].to", event.to)
            if event.ladder not in scenario.ladders:
                yield f"events[{i}].ladder", f"There is no ladder {event.ladder!r}"
            if event.stream in base_kbps:
                yield f"events[{i}].stream", f"Stream {event.stream!r} is started twice"
            base_kbps[event.stream] = scenario.ladders[event.ladder][0][0]
        elif isinstance(event, Cap | Stop) and event.stream not in base_kbps:
            yield f"events[{i}].stream", f"Stream {event.stream!r} has not been started"
        elif isinstance(event, Cap) and event.kbps is not None and event.kbps < base_kbps[event.stream]:
            yield f"events[{i}].kbps", f"A cap is at least the base rate, {base_kbps[event.stream]} kbps"


def _fault_problems(scenario: Scenario, relays: set[str]) -> _Problems:
    crashed: set[str] = set()
    for i, event in enumerate(scenario.events):
        if isinstance(event, Partition):
            for k, name in enumerate(event.side):
                yield from _unknown(relays, f"events[{i}].side[{k}]", name)
        elif isinstance(event, RelayFault):
            yield from _unknown(relays, f"events[{i}].relay", event.relay)
            if isinstance(event, Restart) and event.relay not in crashed:
                yield f"events[{i}].relay", f"Relay {event.relay!r} cannot restart: it has not crashed"
            if isinstance(event, Resume) and event.relay in crashed:
                yield f"events[{i}].relay", f"Relay {event.relay!r} cannot resume: it has crashed"
            if isinstance(event, Crash):
                crashed.add(event.relay)
            elif isinstance(event, Restart):
                crashed.remove(event.relay)
