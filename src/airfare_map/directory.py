"""What is known of every relay, and whose turn it is to be asked. It has no sockets or clocks.

Each relay's summary names its neighbours and their API addresses, so one address leads to the whole mesh. It also says
which neighbours have gone silent, so a failure can be noticed before the failed relay's own turn comes.
"""

import math
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import StrEnum

import msgspec

from airfare.model.summary import HEARD_S, Contact, Plain, StreamSummary, Summary
from airfare_map.shares import is_found_through, over_their_share

# How often each kind of relay is asked, relative to the others. All stretch or shrink alike to fit the traffic budget.
WATCHED_EVERY_S = 1.0
BUSY_EVERY_S = 4.0
IDLE_EVERY_S = 20.0
URGENT_S = 1e-6
SHORTEST_INTERVAL_S = 1.0  # whatever the budget

WATCH_S = 8.0  # for which a relay is asked more often, after someone has chosen it on the page
FORGET_S = 7 * 86_400  # a relay that nobody has heard for this long has been taken down for good
EXCHANGE_BYTES = 500  # the HTTP headers and TCP/IP packets of one request, beside its body
USUAL_BYTES = 800  # of a whole exchange
MAX_RELAYS = 10_000
MAX_URLS = 4
MAX_CHANGES = 1000  # of one stream's bitrate
MAX_ADDRESS = 300  # characters: the longest host name, and a port

# What the relays have said is kept within a budget of memory, since any of them may lie.
MAX_KEPT_BYTES = 150_000_000  # a mesh of 1,000 relays needs about a tenth of this
ROW_BYTES = 1000  # of one link or stream, with what the map derives from it
ITEM_BYTES = 100  # of one hop of a path, or one change of a bitrate


class Health(StrEnum):
    NEW = "new"  # it has not been asked yet
    UP = "up"
    UNHEALTHY = "unhealthy"  # it answers, and its health check fails
    UNREADABLE = "unreadable"  # it runs, but the map cannot read it
    UNKNOWN = "unknown"  # the map has no answer from it, and no neighbour can say yet whether it runs
    DOWN = "down"  # it does not answer, and the neighbours that do answer have not heard it since


@dataclass(frozen=True)
class Failure:
    reason: str  # a sentence for the page
    running: bool = False  # it has refused the request, which shows that it runs


TOO_LARGE = Failure("It reports more than the map has memory for.", running=True)


@dataclass
class Relay:
    name: str  # an address that was given to the map stands for its relay's name, until that has answered
    urls: deque[str] = field(default_factory=lambda: deque(maxlen=MAX_URLS))  # the first is the one in use
    summary: Summary | None = None  # the latest, however old
    left_out: tuple[StreamSummary, ...] = ()  # the earlier streams that an incomplete summary does not have
    answered_at: float | None = None
    named_at: float = -math.inf  # when a neighbour last said that it had not gone silent
    is_doubted: bool = False  # a neighbour has lost it since its last answer
    recalled: bool = False  # the summary is from an earlier run of the map
    asked_at: float = -math.inf
    watched_until: float = -math.inf
    urgent_from: float = math.inf  # from then on, it goes ahead of all others for one request
    failure: Failure | None = None
    failing_since: float = -math.inf
    failures: int = 0  # in a row
    exchange_bytes: int = USUAL_BYTES
    contacts: dict[str, Contact] = field(default_factory=dict)  # what each neighbour last said of it
    bitrates: dict[str, deque[tuple[float, int]]] = field(default_factory=dict)  # each change, for each of its streams


class Directory:
    def __init__(self, urls: Iterable[str]) -> None:
        self._given = list(urls)
        self.relays = {url: Relay(url, deque([url], MAX_URLS)) for url in self._given}
        self._sponsors: dict[str, str | None] = dict.fromkeys(self.relays)  # see `shares.py`
        self._kept: Counter[str] = Counter()  # the bytes of memory that each relay takes

    def asking(self, now: float, relay: Relay) -> None:
        relay.asked_at = now
        if now >= relay.urgent_from:
            relay.urgent_from = math.inf

    def answered(self, now: float, asked: Relay, summary: Summary, body_bytes: int) -> None:
        url = asked.urls[0]
        if asked.name not in (url, summary.name):
            self.failed(now, asked, Failure(f"Another relay, {summary.name}, answers at its address."))
        if self.relays.get(asked.name) is not asked:
            return  # It was removed while it was being asked.
        relay = self._add(summary.name, url, asked.name)
        relay.urls.rotate(-relay.urls.index(url))
        relay.asked_at, relay.exchange_bytes = asked.asked_at, EXCHANGE_BYTES + body_bytes
        self._take(now, relay, summary)
        self._charge(relay)

    def recall(self, answered_at: float, urls: Iterable[str], summary: Summary, sponsor: str | None = None) -> None:
        """Takes a summary from an earlier run of the map. It places the relay, and says nothing of its health."""
        for url in urls:
            relay = self._add(summary.name, url, sponsor if sponsor in self.relays else None)
            relay.summary, relay.answered_at, relay.recalled = summary, answered_at, True
            self._charge(relay)

    def recall_name(self, name: str, named_at: float, urls: Iterable[str], sponsor: str | None) -> None:
        """Takes a relay that an earlier run of the map knew of, but could not read."""
        for url in None, *urls:
            self._add(name, url, sponsor if sponsor in self.relays else None).named_at = named_at

    def sponsor(self, relay: Relay) -> str | None:
        """Returns the nearest relay that has answered, of those through which this one was found."""
        name = self._sponsors[relay.name]
        while name is not None and self.relays[name].summary is None:
            name = self._sponsors[name]
        return name

    def failed(self, now: float, relay: Relay, failure: Failure) -> None:
        """After a first failure it is asked again at once, and its neighbours once they can tell if it still runs."""
        relay.failure, relay.failures = failure, relay.failures + 1
        relay.urls.rotate(-1)
        if relay.failures == 1:
            relay.failing_since = relay.urgent_from = now
            for name in self.relays.keys() & relay.contacts:
                self.relays[name].urgent_from = min(self.relays[name].urgent_from, now + HEARD_S + 1)

    def watch(self, now: float, names: Iterable[str]) -> None:
        for name in self.relays.keys() & names:
            self.relays[name].watched_until = now + WATCH_S

    def due(self, now: float) -> list[Relay]:
        """The relays that may be asked now, with the one that is most overdue first."""
        on_paths = {
            name
            for relay in self.relays.values()
            if relay.summary and not relay.failures
            for stream in relay.summary.streams
            for name in stream.path[: None if stream.tail else -1]
        }
        ready = [relay for relay in self.relays.values() if relay.urls and now - relay.asked_at >= SHORTEST_INTERVAL_S]
        return sorted(ready, key=lambda relay: (relay.asked_at - now) / _interval_s(now, relay, on_paths))

    def health(self, relay: Relay) -> Health:
        if relay.summary and _answers(relay):
            return Health.UNHEALTHY if relay.summary.trouble else Health.UP
        if relay.urls and not relay.failures:
            return Health.UNKNOWN if relay.is_doubted else Health.NEW
        neighbours = {*relay.contacts, self._sponsors[relay.name], *_neighbours(relay.summary)}
        testimonies = {self._testimony(self.relays[name], relay) for name in neighbours if name in self.relays}
        if Health.UNREADABLE in testimonies or (relay.failure and relay.failure.running):
            return Health.UNREADABLE
        return Health.DOWN if Health.DOWN in testimonies else Health.UNKNOWN

    def forget(self, now: float) -> None:
        """Drops the relays that have not answered for a week, and that no other relay has heard in that time."""
        for relay in self.relays.values():
            if relay.answered_at is not None and now - relay.answered_at > FORGET_S:
                self._drop_summary(relay)
        named = {link.to for relay in self.relays.values() if relay.summary for link in relay.summary.links}
        unknown = (relay for name, relay in self.relays.items() if not relay.summary and name not in named)
        gone = (relay for relay in unknown if now - relay.named_at > FORGET_S)
        self._remove({relay.name for relay in gone if set(relay.urls).isdisjoint(self._given)})

    def _take(self, now: float, relay: Relay, summary: Summary) -> None:
        self._drop_contacts(relay, but={link.to for link in summary.links})
        relay.left_out = _left_out(relay, summary)
        relay.summary, relay.answered_at, relay.failure, relay.failures = summary, now, None, 0
        relay.recalled = relay.is_doubted = False
        for link in summary.links[:MAX_RELAYS]:
            if link.plain is Plain.TAIL:
                continue
            url = f"http://{link.api}" if link.api and len(link.api) <= MAX_ADDRESS else None
            neighbour = self._add(link.to, url, relay.name)
            before = neighbour.contacts.get(relay.name, link.contact)
            neighbour.contacts[relay.name] = link.contact
            if link.contact is not Contact.SILENT:
                neighbour.named_at = now
            elif before is not Contact.SILENT and _answers(neighbour):
                neighbour.is_doubted, neighbour.urgent_from = True, now
            contradicts_the_map = link.contact > before if neighbour.failures else link.contact < before
            if contradicts_the_map:
                neighbour.urgent_from = min(neighbour.urgent_from, max(now, neighbour.asked_at + BUSY_EVERY_S))
        old = relay.bitrates
        relay.bitrates = {stream.name: old.get(stream.name) or deque(maxlen=MAX_CHANGES) for stream in summary.streams}
        relay.bitrates |= {stream.name: old[stream.name] for stream in relay.left_out if stream.name in old}
        for stream in summary.streams:
            changes = relay.bitrates[stream.name]
            if not changes or changes[-1][1] != stream.kbps:
                changes.append((now, stream.kbps))

    def _charge(self, relay: Relay) -> None:
        """Counts a relay's new summary. Beyond the budget, those that take more than their share give way."""
        self._kept[relay.name] = _size(relay)
        if len(self.relays) > MAX_RELAYS:
            self._remove(set(over_their_share(self._sponsors, dict.fromkeys(self.relays, 1), MAX_RELAYS)))
        while self._kept.total() > MAX_KEPT_BYTES:
            greedy = over_their_share(self._sponsors, self._kept, MAX_KEPT_BYTES)
            for name in sorted(greedy, key=self._kept.__getitem__, reverse=True):
                self._shrink(self.relays[name])

    def _shrink(self, relay: Relay) -> None:
        """A busy gateway's history of bitrates can grow large, and it goes first."""
        history = [changes for changes in relay.bitrates.values() if len(changes) > 1]
        for changes in history:
            for _ in range(len(changes) // 2):
                changes.popleft()
                self._kept[relay.name] -= ITEM_BYTES
        if not history:
            self._drop_summary(relay)
            relay.failure, relay.failures = TOO_LARGE, relay.failures + 1
            self._change_sponsor(relay)

    def _change_sponsor(self, relay: Relay) -> None:
        """A liar may have been the first to name an honest relay, which then gets a chance with another neighbour."""
        others = [name for name in relay.contacts if name != self._sponsors[relay.name]]
        if others and not is_found_through(self._sponsors, other := others[relay.failures % len(others)], relay.name):
            self._sponsors[relay.name] = other

    def _remove(self, names: set[str]) -> None:
        """Those that they sponsor pass to their own sponsors."""
        for name in names:
            self._drop_summary(self.relays[name])
        for name, sponsor in self._sponsors.items():
            while name not in names and sponsor in names:
                sponsor = self._sponsors[name] = self._sponsors[sponsor]
        for name in names:
            del self.relays[name], self._sponsors[name]

    def _drop_summary(self, relay: Relay) -> None:
        del self._kept[relay.name]
        self._drop_contacts(relay, but=set())
        relay.summary, relay.left_out, relay.answered_at, relay.bitrates = None, (), None, {}

    def _drop_contacts(self, relay: Relay, but: set[str]) -> None:
        for link in relay.summary.links if relay.summary else ():
            if link.to in self.relays and link.to not in but:
                self.relays[link.to].contacts.pop(relay.name, None)

    def _add(self, name: str, url: str | None, sponsor: str | None) -> Relay:
        if name not in self.relays:
            self.relays[name], self._sponsors[name] = Relay(name), sponsor
        if url and url != name and url in self._given and url in self.relays and not self.relays[url].summary:
            self._remove({url})  # It stood for this relay, whose name is now known.
        relay = self.relays[name]
        if url and url not in relay.urls:
            if len(relay.urls) == MAX_URLS:
                relay.urls.pop()
            relay.urls.append(url)
        return relay

    def _testimony(self, neighbour: Relay, relay: Relay) -> Health:
        """What one neighbour shows of a relay that the map cannot read. A beacon counts only if it came since then."""
        contact = relay.contacts.get(neighbour.name, Contact.SILENT)
        if neighbour.answered_at is None or not _answers(neighbour):
            return Health.UNKNOWN
        if contact is Contact.SILENT:
            return Health.DOWN
        if not relay.urls:
            return Health.UNREADABLE
        if neighbour.answered_at - HEARD_S < relay.failing_since:
            return Health.UNKNOWN
        return Health.UNREADABLE if contact is Contact.HEARD else Health.DOWN


def host_of(url: str) -> str:
    return url.partition("://")[2].partition("/")[0].rpartition(":")[0].strip("[]")


def _neighbours(summary: Summary | None) -> set[str]:
    links = summary.links if summary else ()
    return {link.to for link in links if link.plain is not Plain.TAIL}


def _left_out(relay: Relay, summary: Summary) -> tuple[StreamSummary, ...]:
    if not (summary.incomplete and relay.summary):
        return ()
    listed = {stream.name for stream in summary.streams}
    return tuple(stream for stream in (*relay.left_out, *relay.summary.streams) if stream.name not in listed)


def _size(relay: Relay) -> int:
    """Estimates the memory that a relay's summary and bitrates take. A character can take four bytes."""
    summary = relay.summary
    assert summary is not None
    summary = msgspec.structs.replace(summary, streams=summary.streams + relay.left_out)
    items = sum(len(stream.path) for stream in summary.streams) + sum(map(len, relay.bitrates.values()))
    rows = len(summary.links) + len(summary.streams)
    return 4 * len(msgspec.json.encode(summary)) + ROW_BYTES * rows + ITEM_BYTES * items


def _answers(relay: Relay) -> bool:
    """One lost request proves little on a radio link, so it is overlooked unless a neighbour has lost the relay too."""
    forgiven = 0 if Contact.SILENT in relay.contacts.values() else 1
    return relay.summary is not None and not (relay.recalled or relay.is_doubted) and relay.failures <= forgiven


def _interval_s(now: float, relay: Relay, on_paths: set[str]) -> float:
    """Under a fixed budget, the mean age of the answers is least if intervals grow with the root of their size."""
    if now >= relay.urgent_from:
        return URGENT_S
    if now < relay.watched_until:
        interval_s = WATCHED_EVERY_S
    elif not relay.failures and (relay.name in on_paths or relay.bitrates):
        interval_s = BUSY_EVERY_S
    else:
        interval_s = IDLE_EVERY_S
    return interval_s * math.sqrt(relay.exchange_bytes / USUAL_BYTES)
