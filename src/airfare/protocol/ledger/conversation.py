"""A home's side of its conversation with one run of one neighbour. `pipe` describes the messages."""

from collections import deque
from collections.abc import Callable, Collection, Sequence
from operator import attrgetter
from typing import TypeGuard

from airfare.protocol.encoding import encode
from airfare.protocol.ledger.constants import (
    BUCKET_ROWS,
    CATCH_UP_PAGES,
    FETCH_CHECK_S,
    MAX_KEPT_EPOCH,
    MAX_LEARNED,
    STEP_FACTS,
    WANTED_ROWS,
    WINDOW,
)
from airfare.protocol.ledger.facts import (
    GONE,
    PANELS,
    Bucket,
    Fact,
    Gone,
    Panel,
    Replica,
    Row,
    RowBucket,
    places_in,
)
from airfare.protocol.ledger.fetches import Fetches, Matches
from airfare.protocol.ledger.pipe import CaughtUp, Facts, Held, Hello, Listing, Pipe, Sent, Wanted, batches
from airfare.protocol.ledger.streams import Streams
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer


class Conversation:
    def __init__(
        self, peer: Peer, own_epoch: int, book: Streams, fellows: "Collection[Conversation]", resume: Callable[[], None]
    ) -> None:
        """`fellows` is a view of all the home's conversations. `resume` must call `read`."""
        self.peer, self._book, self._facts = peer, book, book.facts
        self.replica: Replica | None = None  # until the home has learned all that it has
        self.is_failing = False
        self.gets_all = False  # whether it has been sent every fact so far
        self.gets_news = False  # the same, but for committed rows that its catch-up has yet to reach
        self._held: Held | None = None
        self._listed: dict[RowBucket, dict[int, int]] = {}  # the digests of its rows, until they have been compared
        self._unread: list[RowBucket] = []  # the buckets in which it may have rows that the home lacks
        self._put_off: list[RowBucket] = []  # the same, but another neighbour has been asked for those
        self._fellows, self._fetches = fellows, Fetches(peer.clock, book.facts)
        # What it is known to have, or to have been sent.
        self._digests: dict[Bucket, int] = {}
        self._gone: dict[int, tuple[Gone, ...]] = {}
        self._matches: dict[RowBucket, Matches] = {}  # in the buckets that differed
        self._changes = self._facts.changes  # in its other buckets, it has the first so many changes to the home's copy
        self._later_changes: dict[RowBucket, int] = {}  # or these, in the buckets that it has had in full since
        self._caught_up: frozenset[int] = frozenset()  # the panels of which it has been told so
        self._sent: deque[tuple[int, int, bool]] = deque()  # how many pages make it hold each position, and if wholly
        self._pipe = Pipe(peer, own_epoch, Topic.LEDGER, Topic.COPY, resume)
        self._own_buckets = set(self._facts.digests)  # at the `Hello`
        self._pipe.send([encode(Hello(self._facts.digests))])

    @property
    def is_live(self) -> bool:
        return self.replica is not None and self.peer.link_is_up and not self.is_failing

    @property
    def may_catch_up(self) -> bool:
        """Whether it lacks facts, and has confirmed enough of what it has been sent."""
        return not self.gets_all and self._pipe.unconfirmed < CATCH_UP_PAGES

    # From the neighbour

    def read(self) -> None:
        pipe, book = self._pipe, self._book
        windows = pipe.received // (WINDOW // 4)
        for message in pipe.receive(self._facts, is_full=lambda: len(book.changed) >= MAX_LEARNED):
            if isinstance(message, Fact):
                pipe.is_broken = _epoch_of(message) > max(MAX_KEPT_EPOCH, book.epoch)
                if not pipe.is_broken:
                    book.learn(message)
                if isinstance(message, Row):
                    self._fetches.on_learned(message)
            elif isinstance(message, Listing) and self._held is None:
                self._listed[message.bucket] = message.digests
            elif isinstance(message, Held) and self._held is None:
                self._held, self._digests = message, message.digests
                self._unread = [bucket for bucket in message.digests if self._may_lack_rows_of(bucket)]
            elif isinstance(message, Sent):
                self._fetches.on_sent()
        if pipe.has_unread:
            self._fetches.on_unread()
        if pipe.received // (WINDOW // 4) > windows:
            pipe.confirm(pipe.received)
        self._ask_for_rows()
        is_read = not (self._unread or self._put_off or self._fetches.rows or pipe.is_broken)
        if self._held and is_read and not self.replica:
            self.replica = Replica(self.peer.name, self._held.copy)
            book.on_report(self.replica, self._held.current)
        progress = pipe.progress
        self.is_failing = progress.is_failing
        while self.replica and self._sent and self._sent[0][0] <= progress.pages:
            book.on_held(self.replica, *self._sent.popleft()[1:])

    def _may_lack_rows_of(self, bucket: Bucket) -> TypeGuard[RowBucket]:
        """A neighbour lists every bucket that differs from the `Hello`, but for those of which the home had no row."""
        return isinstance(bucket, tuple) and (bucket in self._listed or bucket not in self._own_buckets)

    def _ask_for_rows(self) -> None:
        """A bucket is put off while any neighbour is sending the same rows."""
        if not self._unread:
            self._unread, self._put_off = self._put_off, []
        if self._unread and self._fetches.rows < WANTED_ROWS:
            self._look_at_unread_buckets([each._fetches for each in self._fellows])
        if self._put_off:
            self._pipe.resume_soon(FETCH_CHECK_S)

    def _look_at_unread_buckets(self, fetches: list[Fetches]) -> None:
        facts, work, coming = self._facts, 0, {content for each in fetches for content in each.coming()}
        while self._unread and self._fetches.rows < WANTED_ROWS:
            if self._pipe.must_pause(work):
                self._pipe.resume_soon()
                return
            bucket = self._unread.pop()
            if facts.digests.get(bucket) == (digest := self._digests[bucket]):
                self._later_changes[bucket] = facts.changes
            elif (bucket, digest) in coming:
                self._put_off.append(bucket)
                continue
            elif learned := [each.learned[bucket, digest] for each in fetches if (bucket, digest) in each.learned]:
                self._matches[bucket] = learned[0]
            else:
                self._fetch(bucket)
                work += BUCKET_ROWS
            self._listed.pop(bucket, None)

    def _fetch(self, bucket: RowBucket) -> None:
        facts, run, content = self._facts, bucket[0], (bucket, self._digests[bucket])
        listed = self._listed.get(bucket)
        same = listed.items() & facts.row_digests(bucket).items() if listed else ()
        matches = self._matches[bucket] = {place: facts.changed_at[run, place] for place, _ in same}
        places = places_in(bucket) if listed is None else listed
        if wanted := [place for place in places if not (place in matches or facts.is_gone((run, place)))]:
            self._pipe.send([encode(Wanted(run, wanted))])
            self._fetches.add(content, len(wanted), matches)
        else:
            self._fetches.learned[content] = matches

    # To the neighbour

    def send_news(self, news: Sequence[bytes], read: frozenset[int]) -> None:
        """Sends the latest changes to a replica that `gets_news`. One that has fallen behind catches up later."""
        if self._pipe.unconfirmed >= WINDOW:
            self.fall_behind()
        elif self.gets_all:
            self._send_last(news, read)
        elif news:
            self._send_commit(news)

    def fall_behind(self) -> None:
        self.gets_all = self.gets_news = False

    def catch_up(self, read: frozenset[int]) -> None:
        """Sends one step's share of what a replica lacks."""
        facts, work = self._facts, 0
        differing = facts.differences(self._digests)
        kinds = [bucket for bucket in differing if isinstance(bucket, int) and bucket != GONE]
        news = [*facts.facts(kinds), *self._take_ranges()]
        self._digests.update((kind, facts.digests[kind]) for kind in kinds)
        for bucket in (bucket for bucket in differing if isinstance(bucket, tuple)):
            if self._pipe.must_pause(work):
                self._send_share(news)
                return
            news += (rows := self._take_rows(bucket))
            work += 1 + len(rows)
        self.gets_all = self.gets_news = True
        self._matches, self._later_changes, self._fetches.learned = {}, {}, {}
        self._send_last(list(batches(news)) or [encode(Facts([]))], read)

    def send_panels(self) -> None:
        """Tells any other neighbour who keeps the streams. One that has old rows also learns which are gone."""
        if self._pipe.unconfirmed >= WINDOW:
            return
        panels = self._facts.digests.get(PANELS, 0)
        news = list(self._facts.facts([PANELS])) if panels != self._digests.get(PANELS, 0) else []
        if any(isinstance(bucket, tuple) for bucket in self._digests):
            news += self._take_ranges()
        self._pipe.send(batches(news), Urgency.LAZY)
        self._digests[PANELS] = panels

    def _send_share(self, facts: list[Fact]) -> None:
        """The first share of a long catch-up has all that is uncommitted, so that no commit waits for the rest."""
        if not self.gets_news and (rows := self._book.uncommitted_rows(STEP_FACTS)) is not None:
            self.gets_news = True
            self._send_commit(list(batches([*facts, *rows])) or [encode(Facts([]))])
        else:
            self._pipe.send(batches(facts))

    def _send_commit(self, messages: Sequence[bytes]) -> None:
        self._pipe.send(messages)
        self._sent.append((self._pipe.queued, self._book.position, self.gets_all))

    def _send_last(self, messages: Sequence[bytes], read: frozenset[int]) -> None:
        """These bring it up to the present position. It then has all that the `read` panels have committed."""
        if not read <= self._caught_up:
            messages, self._caught_up = [*messages, encode(CaughtUp(tuple(sorted(read))))], read
        if messages:
            self._send_commit(messages)
        facts = self._facts
        self._digests, self._gone, self._changes = dict(facts.digests), dict(facts.gone), facts.changes

    def _take_ranges(self) -> list[Gone]:
        """Returns the ranges of forgotten streams that it may lack, and counts them as sent."""
        facts, news = self._facts, list[Gone]()
        if (digest := facts.digests.get(GONE, 0)) != self._digests.get(GONE, 0):
            for run, ranges in facts.gone.items():
                if ranges is not (sent := self._gone.get(run, ())):
                    news += sorted(set(ranges).difference(sent), key=attrgetter("first"))
        self._gone, self._digests[GONE] = dict(facts.gone), digest
        return news

    def _take_rows(self, bucket: RowBucket) -> list[Row]:
        """Returns the rows of a bucket that it may lack, and counts them as sent."""
        facts, rows = self._facts, self._facts.rows_in(bucket)
        if (matches := self._matches.pop(bucket, None)) is not None:
            rows = [row for row in rows if matches.get(row.id[1]) != facts.changed_at[row.id]]
        elif bucket in self._digests:
            changes = self._later_changes.get(bucket, self._changes)
            rows = [row for row in rows if facts.changed_at[row.id] > changes]
        self._digests[bucket], self._later_changes[bucket] = facts.digests[bucket], facts.changes
        return rows


def _epoch_of(fact: Fact) -> int:
    if isinstance(fact, Row):
        return max(fact.born, *fact.stamps)[0]
    return max([lineup.epoch for lineup in fact.lineups], default=0) if isinstance(fact, Panel) else 0
