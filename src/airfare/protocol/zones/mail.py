"""Mail between a member and a steward: a table in each direction, replicated by letters over several hops.

Each hop retransmits a letter until the next has it, so a lost datagram costs one hop's round trip. A relay that fails
with a letter in hand leaves a gap, which the two ends repair between them.
"""

import math
from collections.abc import Callable
from typing import Protocol, TypeAlias

from msgspec import DecodeError, Raw, msgpack

from airfare.protocol.clock import Alarm, Clock, VitalAlarm
from airfare.protocol.constants import RETRY_S
from airfare.protocol.encoding import Key, encode
from airfare.protocol.transport.feed import Change, Feed, Mirror, Urgency
from airfare.protocol.transport.message import Delta, Gone, Topic
from airfare.protocol.transport.peers import Peers
from airfare.protocol.zones.constants import LETTER_ROOM, MAX_MAIL_HOPS, REPLY_WITHIN_S, SEND_AGAIN_GAP_S
from airfare.protocol.zones.messages import Letter, MailEntry, Remark, Spread

Reader: TypeAlias = Callable[[list[Change]], None]

_decode = msgpack.Decoder(tuple[MailEntry | Gone, ...]).decode


class Mailbox(Protocol):
    """One end of a session."""

    read: Reader  # is called for each letter, even one with no changes

    @property
    def is_complete(self) -> bool:
        """Whether all that the other end sent before its latest letter has arrived."""

    def put(self, entry: MailEntry, urgency: Urgency) -> None: ...

    def drop(self, key: Key, urgency: Urgency) -> None: ...

    def send_again(self) -> None:
        """Has both ends send all that the other may lack, as they must when the route between them has changed."""

    def close(self) -> None: ...


def _ignore(changes: list[Change]) -> None:
    """Reads the mail of a session that has ended."""


class LocalMailbox:
    """An end of the session between a steward and the member that is the same relay."""

    other: "LocalMailbox"
    is_complete = True

    def __init__(self, clock: Clock) -> None:
        self.read: Reader = _ignore
        self._changes: dict[Key, MailEntry | None] = {}
        self._alarm = Alarm(clock, self._deliver)

    def put(self, entry: MailEntry, urgency: Urgency) -> None:
        if not self._changes or urgency >= Urgency.URGENT:
            self._deliver_soon(urgency)
        self._changes[entry.key] = entry

    def drop(self, key: Key, urgency: Urgency) -> None:
        self._changes[key] = None
        self._deliver_soon(urgency)

    def send_again(self) -> None:
        """Nothing is ever lost."""

    def close(self) -> None:
        self.read = _ignore

    def _deliver_soon(self, urgency: Urgency) -> None:
        if urgency >= Urgency.URGENT:
            self._alarm.hurry()
        else:
            self._alarm.within(0)

    def _deliver(self) -> None:
        changes, self._changes = self._changes, {}
        self.other.read(list(changes.items()))


def local_mailboxes(clock: Clock) -> tuple[LocalMailbox, LocalMailbox]:
    one, other = LocalMailbox(clock), LocalMailbox(clock)
    one.other, other.other = other, one
    return one, other


class RemoteMailbox:
    def __init__(self, peers: Peers, zone: int, session: int, post: Callable[[Letter], None]) -> None:
        """`zone` is 0 at the steward's end."""
        clock, self._peers = peers.clock, peers
        self.read: Reader = _ignore
        self.round_trip_s = 0.0
        self._spread = Spread.NEAR  # of the next letters
        self.heard_at = self.used_at = clock.now  # when a letter last came, and when one last came or went
        self._clock, self._zone, self._session, self._post = clock, zone, session, post
        self._feed = Feed(Topic.MAIL, self._on_change, LETTER_ROOM)
        self._mirror = Mirror()
        self._acked, self._sent_at = 0, -math.inf
        self._awaited: dict[int, float] = {}  # the positions for which receipts are awaited, and when each is due
        self._remark = Remark.NONE
        self._alarm = VitalAlarm(clock, self._send)
        self._gap_alarm = Alarm(clock, self._report_gap)
        self._again_alarm, self._sent_again_at = VitalAlarm(clock, self._send_all_again), -math.inf
        self._is_closed = False

    @property
    def is_complete(self) -> bool:
        return self._mirror.exact

    @property
    def receipt_due(self) -> float:
        return min(self._awaited.values(), default=math.inf)

    def put(self, entry: MailEntry, urgency: Urgency) -> None:
        self._feed.put(entry, urgency)

    def drop(self, key: Key, urgency: Urgency) -> None:
        self._feed.drop(key, urgency)

    def close(self) -> None:
        self.read, self._is_closed = _ignore, True
        self._gap_alarm.cancel()

    def spread(self, spread: Spread) -> None:
        self._spread = max(self._spread, spread)

    def ask_for_receipt(self, due: float) -> None:
        self._awaited[self._feed.head] = min(self._awaited.get(self._feed.head, due), due)
        self._send_now(Remark.SEND_A_RECEIPT)

    def send_again(self) -> None:
        self._again_alarm.by(max(self._sent_again_at + SEND_AGAIN_GAP_S, self._clock.now))

    def _send_all_again(self) -> None:
        self._sent_again_at = self._clock.now
        self._feed.rewind(self._acked, Urgency.PROMPT)
        self._send_now(Remark.SEND_AGAIN)

    def on_letter(self, letter: Letter) -> None:
        """A letter that cannot be decoded counts as lost. If it stays so, both ends give the session up in time."""
        try:
            entries = _decode(letter.contents)
        except (DecodeError, ValueError):
            self._peers.dropped["malformed"] += 1
            return
        self.heard_at = self.used_at = self._clock.now
        self._acked = max(self._acked, min(letter.have, self._feed.head))
        if self._awaited:
            self._awaited = {position: due for position, due in self._awaited.items() if position > self._acked}
        if letter.remark is Remark.SEND_AGAIN:
            self._feed.rewind(self._acked, Urgency.PROMPT)
        if letter.remark:
            self._feed.urgency = max(self._feed.urgency, letter.urgency)
            self._alarm.within(REPLY_WITHIN_S)
        had_a_gap = not self._mirror.exact
        changes = self._mirror.apply(Delta(Topic.MAIL, letter.low, letter.length, letter.further, entries))
        if not self._mirror.exact:
            self._gap_alarm.within(RETRY_S)  # Some hop is probably sending the missing letter again.
        elif had_a_gap:
            self._gap_alarm.cancel()
            self._alarm.within(REPLY_WITHIN_S)  # Any receipt that we have sent meanwhile fell short.
        self.read(changes)

    def _on_change(self, urgency: Urgency) -> None:
        self._alarm.by(self._peers.pace.time_for(urgency, self._sent_at))

    def _send_now(self, remark: Remark) -> None:
        self._remark = max(self._remark, remark)
        self._feed.urgency = max(self._feed.urgency, Urgency.PROMPT)
        self._alarm.within(0)

    def _report_gap(self) -> None:
        self._send_now(Remark.SEND_AGAIN)
        self._gap_alarm.within(self.round_trip_s + RETRY_S)

    def _send(self) -> None:
        if self._is_closed:
            return
        self.used_at = self._sent_at = self._clock.now
        deltas, urgency = self._feed.news()
        deltas = deltas or [Delta(Topic.MAIL, self._feed.head, 0, 0, ())]
        address = 0, self._zone, self._session, MAX_MAIL_HOPS
        for delta in deltas:
            remark = self._remark if delta is deltas[-1] else Remark.NONE
            span = delta.low, delta.length, delta.further
            contents = Raw(encode(delta.entries))
            self._post(Letter(*address, urgency, remark, self._mirror.have, *span, contents, spread=self._spread))
        self._remark, self._spread = Remark.NONE, Spread.NEAR
