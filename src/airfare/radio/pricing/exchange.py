"""Carries households' demands down their paths, and the paths' prices back up. Nothing here does any I/O.

A relay tells each neighbour, a few times a second, the demands that it routes through that neighbour, and the quotes
for those that came from there. It tells all the radios that it hears what it sends, and its own group's price.
A link costs the highest price among the groups that it is in. Their sum would count a hub once for each of its spokes.

All of it is soft state, which lapses within seconds. A relay near no busy household keeps none, and sends nothing.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from heapq import nlargest
from typing import Annotated, NamedTuple, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import replace

from airfare.model.quotes import Demand, Draw, Packed, Quote, Tariff
from airfare.model.stream import Name
from airfare.radio.capacity.readings import weight
from airfare.radio.pricing.group import AirPrice, Sending, together

BEAT_S, BEAT_S_PER_PARTNER, LONGEST_BEAT_S = 0.3, 0.01, 1.0  # between notes. Those at a hub go less often
LASTS_S = 3.0  # so that a relay which has died slows nobody for 5 s
NEWS = 1.25  # A price that rises by this factor is passed on at once.
LOAD_S = 1.0  # over which what is sent is averaged, since players fetch in bursts
SUSTAINED_STEPS = 4
ACKNOWLEDGEMENTS = 0.03  # of a flow's rate, which go the other way
BUSY_AIRTIME, IDLE_AIRTIME = 0.03, 0.01  # A link's wait is measured from the first, and a radio counts from the second.
MOST_SENDERS = 4  # that a note names
MOST_HOPS = 16  # It ends a demand that is in a routing loop.
MAX_DEMANDS = 16_384  # from one neighbour or gate
PER_NOTE, PER_QUOTE = 25, 8  # A datagram has room for so many addresses, of which a quote takes the place of so many.
FREE = Tariff()


class Way(NamedTuple):
    port: str
    neighbour: str


GATE = Way("", "")
"""As the origin of a demand, this relay's own gate. As its route, any way out of the mesh."""

Route: TypeAlias = Callable[[bytes], Way | None]
"""Returns None if the next router is no relay, or there is none."""


class Port(Struct, frozen=True):
    """What is known of one interface at present. Rates count payload."""

    channel: int | None  # None for a wire, whose links disturb nothing
    links_kbps: Mapping[str, float]  # by neighbour. It is 0 for a link whose capacity is not known
    sent_kbps: float = 0
    granted_kbps: Mapping[str, float] = {}  # to apps' streams
    waits_s: Mapping[str, float] = {}
    streams: Mapping[str, int] = {}  # how many are running


class Note(Struct, frozen=True, array_like=True):
    sending: Sending
    receiving: tuple[tuple[Name, Sending], ...]  # from the neighbours that send it the most
    own: Tariff  # of its own group
    highest: Tariff  # of the groups that it is in
    beat_s: Annotated[float, Meta(ge=0, le=LONGEST_BEAT_S)]
    hears_households: bool
    has_unpriced: bool  # Much of its group's load has no grant and pays no price.
    link: Sending = Sending()  # the part that it sends to the reader
    demands: tuple[Demand, ...] = ()
    quotes: tuple[tuple[Quote, tuple[Packed, ...]], ...] = ()


class Letter(NamedTuple):
    port: str
    to: str | None  # None for all in reach
    note: Note


@dataclass(slots=True)
class _Link:
    """What households send over it, and the demands that it must be told of."""

    kbps: float = 0
    downloads_kbps: float = 0
    slope: float = 0
    weights: float = 0
    falling: float = 0
    urgent_kbps: float = 0
    urgent_weights: float = 0
    returning_kbps: float = 0
    demands: list[Demand] = field(default_factory=list)

    def add(self, own: Draw, returning: Draw) -> None:
        self.kbps += own.kbps
        self.downloads_kbps += own.kbps * own.is_download
        self.slope += own.slope
        self.weights += own.weight
        self.falling += own.falling
        self.urgent_kbps += own.kbps * own.cannot_wait
        self.urgent_weights += own.weight * own.cannot_wait
        self.returning_kbps += returning.kbps


@dataclass(slots=True)
class _Meter:
    """Of what one interface sends."""

    kbps: float = 0
    recent_kbps: deque[float] = field(default_factory=lambda: deque([0.0] * SUSTAINED_STEPS, SUSTAINED_STEPS))

    def note(self, seconds: float, kbps: float) -> None:
        self.kbps += weight(seconds, LOAD_S) * (kbps - self.kbps)
        self.recent_kbps.append(kbps)


class Exchange:
    def __init__(self, name: str, route: Route) -> None:
        self.partners: dict[Way, float] = {}  # the links that busy households' packets take, with their kbps
        self.busy: set[Way] = set()  # those whose wait should be measured
        self.groups: dict[Way, AirPrice] = {}  # by link on a wire. A radio has one, whose neighbour is ""
        self._name, self._route = name, route
        self._ports: Mapping[str, Port] = {}
        self._demands: dict[Way, dict[bytes, tuple[float, Demand]]] = defaultdict(dict)  # each with when it came
        self._quotes: dict[tuple[Way, bytes], tuple[float, Quote]] = {}
        self._notes: dict[Way, tuple[float, Note]] = {}
        self._receiving: dict[Way, tuple[float, Sending]] = {}
        self._meters: dict[str, _Meter] = defaultdict(_Meter)
        self._tariffs: dict[Way, Tariff] = {}  # the worst around each of those
        self._stepped_at = -math.inf
        self._due_at: dict[str, float] = {}
        self._has_news = False
        self._partner_since: dict[Way, float] = {}

    @property
    def is_awake(self) -> bool:
        return bool(self._demands or self._notes)

    def households_kbps(self, port: str) -> float:
        return sum(kbps for way, kbps in self.partners.items() if way.port == port)

    def rooms(self, port: str, neighbours: Iterable[str]) -> dict[str, float]:
        """The part of each of these links that upper layers should leave to households, if any."""
        if not (self.is_awake and port in self._ports):
            return {}
        groups = {name: self.groups.get(self._group_of(Way(port, name))) for name in neighbours}
        return {name: group.room.part for name, group in groups.items() if group and group.room.part}

    def ask(self, now: float, demands: Sequence[Demand]) -> list[Quote]:
        """For this relay's own gate."""
        self._take_demands(now, GATE, demands)
        return [self._quote(each.address, GATE) for each in demands]

    def hear(self, now: float, way: Way, note: Note) -> None:
        if way in self._notes or note.hears_households or self.is_awake:
            self._has_news |= way in self._notes and note.highest.price > NEWS * self._notes[way][1].highest.price
            self._notes[way] = now, replace(note, demands=(), quotes=())
            if note.link.airtime:
                self._receiving[way] = now, note.link
        self._take_demands(now, way, note.demands)
        for quote, addresses in note.quotes:
            for key in ((way, address) for address in addresses):
                self._has_news |= key not in self._quotes or _is_news(self._quotes[key][1], quote)
                self._quotes[key] = now, quote

    def step(self, now: float, ports: Mapping[str, Port]) -> list[Letter]:
        """Call it about ten times a second while it is awake."""
        ports = {name: self._without_the_silent(now, name, port) for name, port in ports.items()}
        self._has_news |= any(_has_faded(port, ports.get(name)) for name, port in self._ports.items())
        self._ports = ports
        if now < self._stepped_at + BEAT_S and not self._has_news:
            return []
        seconds, self._stepped_at = min(now - self._stepped_at, LASTS_S), now
        self._forget(now)
        links = self._links()
        self.partners, self.busy = {way: link.kbps for way, link in links.items()}, set()
        self._partner_since = {way: self._partner_since.get(way, now) for way in links}
        sendings: dict[Way, Sending] = {}  # by link, and for each radio as a whole
        for name, port in ports.items():
            sendings |= (own := self._measure(seconds, name, port, links))
            if port.channel is not None:
                sendings[Way(name, "")] = together(own.values())
        self._reprice(now, seconds, sendings)
        due = [name for name in ports if now + BEAT_S * self._has_news >= self._due_at.get(name, 0)]
        self._has_news = False
        return [letter for name in due for letter in self._letters(now, name, sendings, links)]

    def _without_the_silent(self, now: float, name: str, port: Port) -> Port:
        """A relay that answers no note may have died. Its unanswered probes then look like a fade and a long wait."""
        overdue = (way for way, since in self._partner_since.items() if way.port == name and now > since + LASTS_S)
        silent = {way.neighbour for way in overdue if way not in self._notes}
        return replace(port, links_kbps={**port.links_kbps, **dict.fromkeys(silent, 0)}) if silent else port

    def _take_demands(self, now: float, way: Way, demands: Iterable[Demand]) -> None:
        for demand in demands:
            if demand.address in (known := self._demands[way]) or len(known) < MAX_DEMANDS:
                self._has_news |= demand.address not in known
                known[demand.address] = now, demand

    def _forget(self, now: float) -> None:
        since = now - LASTS_S
        self._notes = {way: each for way, each in self._notes.items() if each[0] > since}
        self._receiving = {way: each for way, each in self._receiving.items() if each[0] > since}
        self._quotes = {key: each for key, each in self._quotes.items() if each[0] > since}
        for way, demands in list(self._demands.items()):
            self._demands[way] = {address: each for address, each in demands.items() if each[0] > since}
            if not self._demands[way]:
                del self._demands[way]

    def _links(self) -> dict[Way, _Link]:
        """Two gates can send to one household, so their demands are added up."""
        links: dict[Way, _Link] = defaultdict(_Link)
        onward: dict[tuple[Way, bytes], Demand] = {}
        for origin, demands in self._demands.items():
            for address, (_, demand) in demands.items():
                if origin != GATE:
                    links[origin].add(demand.up, demand.down)
                if (way := self._route(address)) and way not in (GATE, origin) and demand.hops < MOST_HOPS:
                    links[way].add(demand.down, demand.up)
                    other = onward.get((way, address))
                    onward[way, address] = _both(demand, other) if other else demand
        for (way, _), demand in onward.items():
            links[way].demands.append(replace(demand, hops=demand.hops + 1))
        return dict(links)

    def _measure(self, seconds: float, name: str, port: Port, links: Mapping[Way, _Link]) -> dict[Way, Sending]:
        """The interface counts the bytes. The demands and the grants say how those divide among its links."""
        (meter := self._meters[name]).note(seconds, port.sent_kbps)
        ours = {way.neighbour: link for way, link in links.items() if way.port == name}
        expected = defaultdict(float, port.granted_kbps)
        for neighbour, link in ours.items():
            expected[neighbour] += link.kbps + ACKNOWLEDGEMENTS * link.returning_kbps
        parts = {neighbour: kbps for neighbour, kbps in expected.items() if kbps} or dict.fromkeys(port.links_kbps, 1)
        total = max(sum(parts.values()), 1)
        sendings = {}
        for neighbour, part in parts.items():
            if kbps := port.links_kbps.get(neighbour):
                way, link = Way(name, neighbour), ours.get(neighbour) or _Link()
                sent = [each * part / total for each in (meter.kbps, min(meter.recent_kbps), max(meter.recent_kbps))]
                if sent[0] >= BUSY_AIRTIME * kbps and neighbour in ours:
                    self.busy.add(way)
                wait_s = port.waits_s.get(neighbour, 0) if way in self.busy else 0
                rates = (
                    *sent,
                    port.granted_kbps.get(neighbour, 0),
                    link.kbps,
                    link.downloads_kbps,
                    link.slope,
                    link.weights,
                    link.falling,
                    link.urgent_kbps,
                    link.urgent_weights,
                    port.streams.get(neighbour, 0),
                )
                sendings[way] = Sending(wait_s, *(each / kbps for each in rates))
        return sendings

    def _reprice(self, now: float, seconds: float, sendings: Mapping[Way, Sending]) -> None:
        ways = set(map(self._group_of, sendings))
        self.groups = {way: self.groups.get(way) or AirPrice(is_shared=not way.neighbour) for way in ways}
        for way, group in self.groups.items():
            own, heard = self._around(way)
            known = {self._name, *heard}
            hidden = (each for note in heard.values() for sender, each in note.receiving if sender not in known)
            parts = *(sendings[each] for each in own), *(note.sending for note in heard.values()), *hidden
            group.keep_room(now, together(parts))
            group.step(seconds, parts, is_near_unpriced=any(note.has_unpriced for note in heard.values()))
        before, self._tariffs = self._tariffs, {}
        for way in self.groups:
            own, heard = self._around(way)
            tariffs = *(self.groups[each].tariff for each in own), *(note.own for note in heard.values())
            self._tariffs[way] = FREE.worst(*tariffs)
            self._has_news |= self._tariffs[way].price > NEWS * before.get(way, FREE).price

    def _around(self, group: Way) -> tuple[list[Way], dict[str, Note]]:
        """Two radios of one relay that are on the same channel share the air, with all that either of them hears."""
        if (channel := self._ports[group.port].channel) is None:
            return [group], {}
        names = [name for name, port in self._ports.items() if port.channel == channel]
        heard = {way.neighbour: note for way, (_, note) in self._notes.items() if way.port in names}
        return [Way(name, "") for name in names], heard

    def _tariff_of(self, link: Way) -> Tariff:
        at_receiver = self._notes[link][1].highest if link in self._notes and self._is_shared(link) else FREE
        return at_receiver.worst(self._tariffs.get(self._group_of(link), FREE))

    def _group_of(self, way: Way) -> Way:
        return way if self._ports[way.port].channel is None else Way(way.port, "")

    def _quote(self, address: bytes, origin: Way) -> Quote:
        """The gate deals out a wire that begins at its own relay in turns, so that has no price for it."""
        quote, way = Quote(), self._route(address)
        if way == GATE:
            quote = Quote(is_whole=True)
        elif way and way != origin:
            quote = self._quotes.get((way, address), (0, quote))[1]
            quote = self._with_hop(quote, way, is_down=True, is_free=origin == GATE and not self._is_shared(way))
        return quote if origin == GATE else self._with_hop(quote, origin, is_down=False, is_free=False)

    def _is_shared(self, way: Way) -> bool:
        return way.port in self._ports and self._ports[way.port].channel is not None

    def _with_hop(self, quote: Quote, way: Way, *, is_down: bool, is_free: bool) -> Quote:
        """A guess is no reason to slow anyone, so a link with no figure has no price.

        Unless a quote is whole, the gate also learns the path from its own probes.
        """
        if not (way.port in self._ports and (kbps := self._ports[way.port].links_kbps.get(way.neighbour))):
            return replace(quote, is_whole=False)
        if (air := self.groups.get(Way(way.port, ""))) and air.is_in_doubt:
            quote = replace(quote, is_whole=False)
        hop = self._name, way.neighbour, FREE if is_free else self._tariff_of(way), kbps
        path = (quote.down if is_down else quote.up).with_hop(*hop, is_shared=self._is_shared(way))
        return replace(quote, down=path) if is_down else replace(quote, up=path)

    def _letters(
        self, now: float, name: str, sendings: Mapping[Way, Sending], links: Mapping[Way, _Link]
    ) -> Iterator[Letter]:
        """Wi-Fi retries only unicasts, so the one multicast is for the radios that are on no household's path."""
        partners = [way for way in links if way.port == name]
        heard = [note for way, (_, note) in self._notes.items() if way.port == name]
        beat_s = min(BEAT_S_PER_PARTNER * len(partners), LONGEST_BEAT_S)
        self._due_at[name] = now + max([beat_s, *(each.beat_s for each in heard)])
        radio = Way(name, "")
        sending, own = sendings.get(radio, Sending()), self.groups[radio].tariff if radio in self.groups else FREE
        senders = [(way.neighbour, each) for way, (_, each) in self._receiving.items() if way.port == name]
        receiving = tuple(nlargest(MOST_SENDERS, senders, key=lambda each: each[1].airtime))
        hears_households = bool(partners) or any(each.sending.households for each in heard)
        has_unpriced = radio in self.groups and self.groups[radio].has_unpriced
        note = Note(sending, receiving, own, self._tariffs.get(radio, FREE), beat_s, hears_households, has_unpriced)
        for way in partners:
            quoted = defaultdict(list)
            for address in self._demands.get(way, ()):
                quoted[self._quote(address, way)].append(address)
            copies = _filled(replace(note, link=sendings.get(way, Sending())), links[way].demands, quoted)
            yield from (Letter(name, way.neighbour, each) for each in copies)
        has_others = len(self._ports[name].links_kbps) > len(partners) and radio in self.groups
        is_wanted = sending.airtime >= IDLE_AIRTIME and any(each.hears_households for each in heard)
        if has_others and (note.hears_households or is_wanted):
            yield Letter(name, None, note)


def _filled(note: Note, demands: Sequence[Demand], quoted: Mapping[Quote, Sequence[bytes]]) -> Iterator[Note]:
    """As many copies as it takes for each to fit in one datagram."""
    for at in range(0, len(demands), PER_NOTE):
        yield replace(note, demands=tuple(demands[at : at + PER_NOTE]))
    quotes, room = list[tuple[Quote, tuple[bytes, ...]]](), 2 * PER_NOTE
    for quote, addresses in quoted.items():
        for part in (tuple(addresses[at : at + PER_NOTE]) for at in range(0, len(addresses), PER_NOTE)):
            if PER_QUOTE + len(part) > room:
                yield replace(note, quotes=tuple(quotes))
                quotes, room = [], 2 * PER_NOTE
            quotes.append((quote, part))
            room -= PER_QUOTE + len(part)
    if quotes:
        yield replace(note, quotes=tuple(quotes))


def _both(one: Demand, other: Demand) -> Demand:
    pairs = (one.down, other.down), (one.up, other.up)
    down, up = (
        replace(a, kbps=a.kbps + b.kbps, slope=a.slope + b.slope, falling=a.falling + b.falling) for a, b in pairs
    )
    return Demand(one.address, down, up, max(one.hops, other.hops))


def _is_news(old: Quote, new: Quote) -> bool:
    return new.down.price > NEWS * old.down.price or new.up.price > NEWS * old.up.price or new.is_whole > old.is_whole


def _has_faded(old: Port, new: Port | None) -> bool:
    links = new.links_kbps if new else {}
    return any(0 < NEWS * links.get(name, 0) < kbps for name, kbps in old.links_kbps.items())
