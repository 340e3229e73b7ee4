"""All that one relay's counters show of one stream. Nothing here does any I/O.

Its own packets are the best evidence, and a router's word about our questions is the worst. Only a loss that is surely
of the stream's packets takes its rate away. A doubt makes it unconfirmed: it is called stalled, and may go on sending.
"""

import math
from dataclasses import dataclass, field

from airfare.radio.linux.arrival.counters import NOTHING, Reading
from airfare.radio.linux.arrival.feedback import Feedback, Progress
from airfare.radio.linux.arrival.loss import FORGET_S, Loss
from airfare.radio.linux.arrival.replies import Replies
from airfare.radio.linux.arrival.spots import SMALL_BYTES, Key, Point, Spot
from airfare.radio.linux.arrival.surplus import Surplus, is_surplus

DENSE = 5  # packets in one reading. One that enters is counted twice, before NAT and after it.
LATELY_S = 2.0  # within which a stream that flows has sent a packet, and been acknowledged
IN_FLIGHT_S = 1.0  # after a break, for which acknowledgements may still be counted


@dataclass(slots=True)
class Evidence:
    key: Key
    offered: Spot | None  # counts the packets that enter here, if they can be told from a stranger's
    fitting: Spot | None  # counts all that fit its start, if they cannot
    is_home: bool
    is_beside_sender: bool  # If so, all of the viewer's answers come this way.
    returned: Spot | None = None  # once the stream has gone on by a tail
    repeated: Spot | None = None  # These two are counted at its home, and before a tail.
    answers: list[Spot] = field(default_factory=list)
    from_previous: list[Spot] = field(default_factory=list)  # once more has left than the previous relay has reported
    exited: Spot | None = None  # once the next relay has reported a surplus
    surplus: Surplus = field(default_factory=Surplus)
    surplus_readings: int = 0  # in a row, in which more has left than the previous relay has reported
    bypassed_until: float = -math.inf  # once the next relay has had packets of it that never left here
    replies: Replies = field(default_factory=Replies)
    _progress: Progress = field(default_factory=Progress)
    _feedback: Feedback = field(default_factory=Feedback)
    _left_at: float = -math.inf
    _was_answered: bool = False
    digest: bytes = field(init=False)
    left: Spot = field(init=False)
    sent: Spot = field(init=False)
    loss: Loss = field(init=False)
    _doubt: Loss = field(init=False)  # of packets that may be a stranger's

    def __post_init__(self) -> None:
        self.digest, self.left, self.sent = self.key.digest(), self.key.at(Point.LEFT), self.key.at(Point.SENT)
        self.loss, self._doubt = Loss(self.key.protocol or "udp"), Loss(self.key.protocol or "udp")
        if self.is_home:
            self.listen()

    @property
    def spots(self) -> list[Spot]:
        optional = filter(None, (self.offered, self.fitting, self.returned, self.repeated, self.exited))
        return [self.key.at(Point.WATCHED), self.left, self.sent, *self.answers, *self.from_previous, *optional]

    def listen(self) -> None:
        self.repeated = None if self.key.protocol == "udp" else self.key.at(Point.REPEATED)
        self.answers = self.key.answers() if self.key.protocol == "udp" else self.answers

    @property
    def lacks_answers(self) -> bool:
        """Those to TCP matter only once it has repeated a segment."""
        return self._progress.has_repeated and not self.answers

    def take(self, now: float, reading: Reading, reported: int) -> bool:
        """Returns whether any of its packets has left."""
        if (left := reading.count(self.left)) is None:
            self.surplus.note_gap()
            return False
        self.surplus.note_departures(max(left.packets, reading.packets(self.exited)))
        if left.packets or self.surplus_readings:
            self.surplus_readings = (self.surplus_readings + 1) * is_surplus(left.packets, reported)
        entered, reported = reading.packets(self.offered), 0 if reading.is_partial else reported
        if left.packets:
            self._left_at = now
            self.loss.note_departure(now)
            self._doubt.note_departure(now)
        elif (entered or reported) and self.key.port and not reading.is_partial:
            self.loss.note_missing(now, entered, reported)
        elif entered or reported or reading.packets(self.fitting):
            self._note_doubt(now, reading, reported)
        if (self.answers or self.repeated) and not reading.is_partial:
            answers = reading.total(self.answers) if self.answers else NOTHING
            self._was_answered |= bool(answers.packets)
            if self.repeated:
                self._progress.note(now, left.bytes, reading.packets(self.repeated), answers.packets)
            else:
                is_ours = self.is_beside_sender and bool(entered)
                self._feedback.note(now, entered if is_ours else left.packets, answers, sees_all_answers=is_ours)
                if reading.refused and self.key.quote() in reading.refused:
                    self._feedback.note_refusal()
        return bool(left.packets)

    def _note_doubt(self, now: float, reading: Reading, reported: int) -> None:
        """A firewall drops a stray small packet now and then, from a scan. Those of a call come closely."""
        counts = [count for each in (self.offered, self.fitting) if each and (count := reading.count(each))]
        likely = (each.packets for each in counts if each.packets >= DENSE or each.bytes >= SMALL_BYTES * each.packets)
        entered, reported = max(likely, default=0), reported if reported >= DENSE or self.key.protocol == "tcp" else 0
        if entered or reported:
            self._doubt.note_missing(now, entered, reported)

    def passes_the_rules(self, now: float) -> bool:
        return now - self._left_at < LATELY_S and now >= self.bypassed_until

    def is_unconfirmed(self, now: float) -> bool:
        has_ceased = self.is_home and now >= min(self._progress.ceased_at, self._feedback.ceased_at)
        return has_ceased or self.loss.is_unmended(now) or self._doubt.is_unmended(now)

    def shows_arrival(self, now: float, denied_at: float) -> bool:
        """Whether its packets have arrived since a router began to say that its viewer is unreachable."""
        acknowledged_at = max(self._progress.acknowledged_at, self._feedback.acknowledged_at)
        since = max(min(denied_at + IN_FLIGHT_S, now - LATELY_S), now - FORGET_S)
        return acknowledged_at >= since or self._feedback.resumed_at > denied_at

    def could_show_arrival(self, now: float) -> bool:
        """Whether it has had a way through a tail, and its viewer is not known to be mute."""
        is_mute = self._left_at > -math.inf and not (
            self.repeated or self._was_answered or self.replies.is_talking(now)
        )
        return bool(self.returned) and not is_mute
