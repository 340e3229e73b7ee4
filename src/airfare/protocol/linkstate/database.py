"""What a relay knows of the busy links around it on one channel, and what it passes on.

Both ends of a link put its facts on their boards, and a receiver passes on to its guard what the guard cannot hear. So
a fact comes by several ways, none with a version: where copies differ, the cautious one counts.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import count
from typing import Protocol, TypeAlias

from airfare.protocol.constants import MAX_HEARD
from airfare.protocol.linkstate.board import Adjacency, Board
from airfare.protocol.linkstate.demand import Demand, row_urgency
from airfare.protocol.transport.feed import Change, Feed, Urgency
from airfare.protocol.transport.peers import Peer, Peers
from airfare.protocol.wire import (
    Budget,
    Capacity,
    Echo,
    Entry,
    Fact,
    Hearing,
    Key,
    Kind,
    Prices,
    Row,
    Seat,
    Topic,
    ends_of,
    link_of,
)

Source: TypeAlias = tuple[Topic, int]
"""A neighbour's board or view, by its tag. Our own facts are from our own board."""
Copies: TypeAlias = dict[Source, Fact]

FACTS = (Hearing, Capacity, Budget, Seat, Row, Prices)
ECHO: Key = (Kind.ECHO, 0, 0)


class BudgetListener(Protocol):
    """The budget of a link that we guard."""

    def on_receiver_news(self) -> None: ...
    def on_receiver_reach(self, restarted: bool) -> None: ...
    def on_boards_whole(self) -> None: ...
    def on_hearing_lost(self, steady: bool, shown: bool) -> None: ...


@dataclass(eq=False)
class Client:
    """The guard of a link that we receive."""

    peer: Peer
    feed: Feed
    subjects: set[int] = field(default_factory=set)  # the links and relays that it hears of only through us
    round: int = 0


class LinkState:
    def __init__(self, peers: Peers, channel: int) -> None:
        self.peers, self.channel, self.tag = peers, channel, peers.tag
        self.board = Board(peers, channel, self._on_shown, self._on_whole)
        self.demand = Demand()
        self.links = self.demand.links
        self.hearing: dict[int, Hearing] = {}
        self.on_news: Callable[[Entry | None, Entry | None], None] = lambda old, new: None
        self.budgets: dict[Peer, BudgetListener] = {}  # by receiver
        self.round_numbers = count(1)
        self._own: Source = (Topic.BOARD, self.tag)
        self._copies: dict[int, dict[Key, Copies]] = {}  # by subject
        self._merged: dict[Key, Fact] = {}
        self.incident: set[int] = set()  # our busy links, and their ends
        self._clients: dict[int, Client] = {}
        self._reshaped = False

    def publish(self, fact: Fact) -> None:
        self._ingest(self._own, [(fact.key, fact)])

    def withdraw(self, keys: Iterable[Key]) -> None:
        self._ingest(self._own, [(key, None) for key in keys])

    def measure(self, peer: Peer) -> None:
        """Only a link's guard publishes its capacity, which is that of the direction in which it transmits."""
        link = link_of(self.tag, peer.tag)
        if link in self.incident:
            self.publish(Capacity(link, self._capacity(peer)))

    def stored_round(self, peer: Peer) -> int:
        """The round of our budget that the link's receiver shows. Rivals can weigh it only beside a capacity."""
        link, board = link_of(self.tag, peer.tag), (Topic.BOARD, peer.tag)
        budget = self._copies_of((Kind.BUDGET, link, 0)).get(board)
        capacity = self._copies_of((Kind.CAPACITY, link, 0)).get(board)
        if isinstance(budget, Budget) and isinstance(capacity, Capacity) and capacity.kbps:
            return budget.round
        return 0

    def echoed_round(self, peer: Peer) -> int:
        echo = peer.lane(Topic.VIEW, self.channel).replica.settled(ECHO)
        return echo.round if isinstance(echo, Echo) else 0

    def on_changes(self, peer: Peer, topic: Topic, changes: list[Change]) -> None:
        if self.board.tie(peer).shown if topic is Topic.BOARD else not peer.forgotten:
            self._ingest((topic, peer.tag), changes)
            self._on_echo(peer)

    def on_reach(self, peer: Peer) -> None:
        self.board.on_reach(peer)
        if budget := self.budgets.get(peer):
            budget.on_receiver_reach(restarted=False)
        if lane := peer.lanes.get((Topic.VIEW, self.channel)):
            self._show((Topic.VIEW, peer.tag), lane.replica.entries, not peer.forgotten)

    def on_restart(self, peer: Peer) -> None:
        if budget := self.budgets.get(peer):
            budget.on_receiver_reach(restarted=True)
        self.board.on_restart(peer)

    def lose_hearing(self, peer: Peer) -> None:
        """A neighbour that we had yet to read may be a rival that no receiver has told us of."""
        tie, hearing = self.board.tie(peer), self.hearing[self.tag]
        tie.lost_at = self.peers.clock.now
        for budget in self.budgets.values() if tie.matters else ():
            budget.on_hearing_lost(peer.tag in hearing.hears[: hearing.steady], tie.shown)

    def _on_echo(self, peer: Peer) -> None:
        if budget := self.budgets.get(peer):
            budget.on_receiver_news()

    def _on_whole(self) -> None:
        for budget in self.budgets.values():
            budget.on_boards_whole()

    def _on_shown(self, tie: Adjacency) -> None:
        self._show((Topic.BOARD, tie.peer.tag), tie.lane.replica.entries, tie.shown)
        self._on_echo(tie.peer)

    def _show(self, source: Source, entries: dict[Key, Entry], shown: bool) -> None:
        self._ingest(source, [(key, entry if shown else None) for key, entry in entries.items()])

    def _capacity(self, peer: Peer) -> int:
        return int(round(peer.link.kbps, 6)) if peer.link and peer.link.channel == self.channel else 0

    def _copies_of(self, key: Key) -> Copies:
        return self._copies.get(key[1], {}).get(key, {})

    def _ingest(self, source: Source, changes: list[Change]) -> None:
        budgets = False
        for key, fact in changes:
            if Kind.HEARING <= key[0] <= Kind.PRICES and self._store(source, key, fact):
                self._merge(key)
                self._pass_on(key)
                budgets |= key[0] == Kind.BUDGET
        if self._reshaped:
            self._reshaped = False
            self._reshape()
        if budgets:
            self._start_echoes()

    def _store(self, source: Source, key: Key, fact: Entry | None) -> bool:
        """Says whether anything changed."""
        if isinstance(fact, FACTS):
            copies = self._copies.setdefault(key[1], {}).setdefault(key, {})
            old = copies.get(source)
            copies[source] = fact
        else:
            copies = self._copies_of(key)
            old = copies.pop(source, None)
            if old and not copies:
                del self._copies[key[1]][key]
                if not self._copies[key[1]]:
                    del self._copies[key[1]]
        if old == fact:
            return False
        self._reshaped |= key[0] == Kind.HEARING or (key[0] == Kind.BUDGET and (old is None or fact is None))
        return True

    def _merge(self, key: Key) -> None:
        copies = self._copies_of(key)
        old, new = self._merged.get(key), copies.get(self._own)
        if not new and self.tag not in (key[1], key[1] >> 32):  # what others say of us is only our own old news
            new = _cautious(key, copies)
        if old == new:
            return
        if new is None:
            del self._merged[key]
        else:
            self._merged[key] = new
        if key[0] != Kind.HEARING:
            self.demand.file(key, new, self.peers.clock.now)
        elif isinstance(new, Hearing):
            self.hearing[key[1]] = new
        else:
            del self.hearing[key[1]]
        self.on_news(old, new)

    def _first_hand(self, key: Key) -> Fact | None:
        """A fact for our board: as we measured it, or as its author told us."""
        kind, subject, _ = key
        copies = self._copies_of(key)
        if kind == Kind.HEARING:
            return copies.get((Topic.BOARD, subject)) or copies.get((Topic.VIEW, subject))
        return copies.get((Topic.BOARD, subject >> 32))

    def _overheard(self, key: Key) -> Fact | None:
        """A fact for a client: from boards only, so that nothing goes round in circles."""
        return _cautious(key, {at: fact for at, fact in self._copies_of(key).items() if at[0] is Topic.BOARD})

    def _pass_on(self, key: Key) -> None:
        if key[1] in self.incident:
            _update(self.board.feed, key, self._first_hand(key))
        for client in self._clients.values():
            if key[1] in client.subjects:
                _update(client.feed, key, self._overheard(key))

    def _reshape(self) -> None:
        """Works out again who has to hear of what."""
        links = [link for link in self.links if (Kind.BUDGET, link, 0) in self._merged]
        ours = [link for link in links if self.tag in ends_of(link) and self._first_hand((Kind.BUDGET, link, 0))]
        before, self.incident = self.incident, {subject for link in ours for subject in (link, *ends_of(link))}
        self._refeed(self.board.feed, before, self.incident, self._first_hand)
        guards = {link >> 32 for link in ours} - {self.tag}
        for tag in sorted(self._clients.keys() - guards):
            client = self._clients.pop(tag)
            client.feed.drop(ECHO, Urgency.LAZY)
            self._refeed(client.feed, client.subjects, set(), self._overheard)
        for tag in sorted(guards):
            self._serve(tag, links)
        changed = [subject for subject in sorted(before ^ self.incident) if subject >> 32 == self.tag]
        for link in changed:
            peer = self.peers.by_tag.get(sum(ends_of(link)) - self.tag)
            if link not in self.incident:
                self.withdraw([(Kind.CAPACITY, link, 0)])
            elif peer:
                self.measure(peer)
        self.board.set_busy(bool(self.incident))

    def _serve(self, tag: int, links: list[int]) -> None:
        peer = self.peers.by_tag[tag]
        client = self._clients.get(tag) or Client(peer, peer.lane(Topic.VIEW, self.channel).feed)
        self._clients[tag] = client
        hearing = self._first_hand((Kind.HEARING, tag, 0))
        heard = {tag, self.tag, *(hearing.hears[: hearing.steady] if isinstance(hearing, Hearing) else ())}
        hidden = [link for link in links if heard.isdisjoint(ends_of(link)) and self._overheard((Kind.BUDGET, link, 0))]
        before, client.subjects = client.subjects, {subject for link in hidden for subject in (link, *ends_of(link))}
        self._refeed(client.feed, before, client.subjects, self._overheard)

    def _refeed(self, feed: Feed, before: set[int], after: set[int], find: Callable[[Key], Fact | None]) -> None:
        if gone := before - after:
            for key in [key for key in feed.entries if key[1] in gone]:
                feed.drop(key, Urgency.SOON)
        for subject in sorted(after - before):
            for key in self._copies.get(subject, ()):
                _update(feed, key, find(key))

    def _start_echoes(self) -> None:
        """A client's new round is on our board now, so a read that starts now can be echoed."""
        for tag, client in self._clients.items():
            budget = self._first_hand((Kind.BUDGET, link_of(tag, self.tag), 0))
            if isinstance(budget, Budget) and budget.round > client.round:
                client.round = budget.round
                self._echo(client, budget.round)

    def _echo(self, client: Client, number: int) -> None:
        def done() -> None:
            if self._clients.get(client.peer.tag) is client:
                client.feed.put(Echo(number), Urgency.PROMPT)

        self.board.read(done)


def _cautious(key: Key, copies: Copies) -> Fact | None:
    if len(copies) < 2:
        return next(iter(copies.values()), None)
    kind, subject, _ = key
    facts = list(copies.values())
    if kind == Kind.CAPACITY:
        capacities = [fact for fact in facts if isinstance(fact, Capacity)]
        return min(capacities, key=lambda fact: fact.kbps or math.inf)  # a link that is down would not count at all
    if kind == Kind.BUDGET:
        return max((fact for fact in facts if isinstance(fact, Budget)), key=lambda fact: (fact.kbps, fact.round))
    if kind == Kind.HEARING:
        hearings = [fact for fact in facts if isinstance(fact, Hearing)]
        hears = sorted({tag for fact in hearings for tag in fact.hears})
        return Hearing(subject, hearings[0].name, tuple(hears[:MAX_HEARD]))
    return copies.get((Topic.BOARD, subject >> 32)) or copies[min(copies)]


def _update(feed: Feed, key: Key, fact: Fact | None) -> None:
    if fact is None:
        feed.drop(key, Urgency.SOON)
    else:
        feed.put(fact, urgency_of(feed.entries.get(key), fact))


def urgency_of(old: Entry | None, new: Entry | None) -> Urgency:
    """How much a change of fact matters: most of all when it may have overloaded a group."""
    if isinstance(new, Row) and isinstance(old, Row):
        return row_urgency(old, new)
    if isinstance(new, Capacity):
        return Urgency.SOON if isinstance(old, Capacity) and 0 < old.kbps < new.kbps else Urgency.URGENT
    if isinstance(new, Budget) and isinstance(old, Budget):
        return Urgency.PROMPT if new.round > old.round or new.kbps > old.kbps else Urgency.SOON
    if isinstance(new, Hearing):
        return Urgency.SOON if isinstance(old, Hearing) and set(old.hears) >= set(new.hears) else Urgency.URGENT
    if isinstance(new or old, Prices):
        return Urgency.LAZY
    return Urgency.SOON if new is None else Urgency.PROMPT
