"""What pings have shown of the destinations behind plain routers. Nothing here does any I/O."""

import math
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from itertools import islice

from airfare.radio.capacity.autorate import QUEUE_S
from airfare.radio.capacity.health import HEAVY_LOSS
from airfare.radio.linux.kernel import Address, KernelRoute
from airfare.radio.linux.plain.pings import Echoer
from airfare.radio.linux.plain.stamps import WayBack

SILENT_PINGS, SILENT_S = 3, 2.0  # A target is silent once so many pings in a row have gone unanswered for so long.
OTHER_EVERY = 3  # One ping in so many tries a silent address's stand-in, or the address again.
BASELINE_S = 120.0  # The quickest echo of the last one or two such spans is taken to have met no queue.
LONG_TRIP_S = 0.1  # Few idle paths have a longer round trip.
LEAST_SAMPLES = 4  # A queue counts once so many echoes in a row have waited in it,
MOST_SAMPLES = 64  # and the last echo of every member, up to so many.
LEAST_SPAN_S = 0.3  # over which the rate that the path carries is measured
BURST = 16  # pings in one tick, while they seem to
STALE_S = 2.0  # without an echo, after which nothing is known of a link's queue
LOSS_SAMPLES = 30
OUTAGE_S = 0.4  # A link that passes no ping for this much longer than usual may have been silent, and not slow.
SETTLE_S = 0.5  # after a silence, in which what it held up drains, and senders begin again


@dataclass(eq=False, slots=True)
class Target:
    """An address behind a plain router, or that router itself."""

    way: KernelRoute
    address: Address
    its_router: Address
    stand_in: Address  # is pinged if the address is silent. It is its own router, or the last relay on its route
    unsure_since: float  # when it was first pinged, or another began to echo for it
    needed_at: float
    busy_at: float = -math.inf  # when it last had a stream, or drew much
    link: str | None = None
    echoer: Echoer | None = None
    relay: Address | None = None  # the relay that echoes for it
    contested_since: float = math.inf  # since when another has echoed for it
    pinged_at: float = -math.inf
    searched_at: float = -math.inf  # when a ping last looked for a relay, if its usual pings pass them all
    heard_at: float = -math.inf
    present_at: float = -math.inf  # of a router: when ARP or neighbour discovery last found it
    unreachable_at: float = -math.inf  # when a router last said so
    passed_at: float = -math.inf  # when the last ping was sent that it, or its stand-in, has echoed
    trials_left: int = 0  # until a router's word that it has no route is dropped, if it is mute
    relays_echoes: int = 0  # of pings to its stand-in, since it was last heard. They show that pings still pass
    presumed_s: float = math.inf  # its round trip with no queue, if it was first pinged through one
    way_back: WayBack = field(default_factory=WayBack)
    _uses_stand_in: bool = False
    _pings: int = 0
    _unanswered: int = 0
    _unanswered_since: float = math.inf
    _quickest_s: deque[float] = field(default_factory=lambda: deque(maxlen=2))
    _span_ends_at: float = -math.inf

    @property
    def is_overdue(self) -> bool:
        return self._unanswered > 0

    @property
    def is_mute(self) -> bool:
        """Whether neither it nor its stand-in has ever answered."""
        return self.heard_at == -math.inf

    @property
    def may_drop_pings(self) -> bool:
        """Whether it is a plain router that used to answer, and has begun not to."""
        return self._unanswered >= SILENT_PINGS and self.heard_at > -math.inf and self.relay is None

    def is_silent(self, now: float) -> bool:
        return self.answers_no_ping(now) and now - self.present_at >= SILENT_S

    def answers_no_ping(self, now: float) -> bool:
        return self._unanswered >= SILENT_PINGS and now - self._unanswered_since >= SILENT_S

    def is_cut_off(self, now: float) -> bool:
        """Silence alone may be a firewall's, and a mute address may just stand for a household, and have no host."""
        if self.is_mute:
            return self.trials_left > 0
        return self.unreachable_at > self.heard_at and self.is_silent(now) and now - self.passed_at >= SILENT_S

    def is_in_doubt(self, now: float) -> bool:
        """Whether it is in a tail and has fallen silent, and no router has said why."""
        return self.relay is None and self.unreachable_at < self.heard_at and self.answers_no_ping(now)

    def fell_silent_with(self, other: "Target") -> bool:
        """Whether one break may have cut off both. Takes two that have missed their last pings."""
        if self.usual_address == other.address:  # Only its stand-in has gone.
            return False
        return max(self.heard_at, other.heard_at) < min(self._unanswered_since, other._unanswered_since) + SILENT_S

    def answers(self, now: float) -> bool:
        return self.heard_at > -math.inf and not self.is_silent(now)

    @property
    def usual_address(self) -> Address:
        return self.stand_in if self._uses_stand_in else self.address

    def ping(self, now: float) -> Address:
        """Notes a ping, and returns where it should go."""
        self._pings += 1
        tries_the_other = self._pings % OTHER_EVERY == 0 and (self._uses_stand_in or self._unanswered > 1)
        self.pinged_at, self._unanswered_since = now, min(self._unanswered_since, now)
        self._unanswered += 1
        return self.address if self._uses_stand_in == tries_the_other else self.stand_in

    def hear(self, now: float, pinged: Address) -> bool:
        """Returns whether the echo counts. One from the stand-in does only once the address has fallen silent."""
        if pinged != self.usual_address:
            if pinged != self.address and now - self.heard_at < SILENT_S:
                return False
            self._uses_stand_in = pinged != self.address
            self.forget_baseline()
        self.heard_at, self._unanswered, self._unanswered_since = now, 0, math.inf
        self.relays_echoes = 0
        return True

    def forget_baseline(self) -> None:
        self._quickest_s.clear()
        self._span_ends_at, self.way_back = -math.inf, WayBack()

    def lengthen(self, by_s: float) -> None:
        self._quickest_s = deque((min(self._quickest_s) + by_s for _ in self._quickest_s), maxlen=2)

    def wait_s(self, now: float, round_trip_s: float, links_delay_s: float | None) -> float:
        """How long a ping has queued on its way there, or both ways if its target gives no timestamps.

        The first has met the link's present queue, unless it was too quick for that.
        If the link's delay is not known, a long first round trip is presumed to be a queue, which a trial will test.
        """
        if not self._quickest_s:
            delay_s = max(round_trip_s - LONG_TRIP_S, 0) if links_delay_s is None else links_delay_s
            self.presumed_s = max(round_trip_s - delay_s, 0) if round_trip_s >= delay_s / 2 else math.inf
        elif now >= self._span_ends_at:
            self.presumed_s = math.inf
        if now >= self._span_ends_at:
            self._quickest_s.append(round_trip_s)
            self._span_ends_at = now + BASELINE_S
        self._quickest_s[-1] = min(self._quickest_s[-1], round_trip_s)
        return max(round_trip_s - min(self.presumed_s, *self._quickest_s) - self.way_back.delay_s(now), 0)


class Panel:
    """The busy destinations of one link, which are pinged in turn.

    The link's delay is the least that any of them has met. So a queue counts only if they are all behind it, and one
    household's poor Wi-Fi, or its lies, slow nobody else.
    """

    def __init__(self) -> None:
        self.members: deque[Target] = deque()
        self._answering = 0
        self._waits_s: deque[float] = deque(maxlen=LEAST_SAMPLES)  # of the last few echoes, the latest first
        self._last_waits_s: dict[Target, float] = {}  # of the members that have echoed last, the latest last
        self._echoes: deque[tuple[float, float]] = deque()  # when each recent ping was sent, and left the queue
        self._losses: deque[bool] = deque(maxlen=LOSS_SAMPLES)
        self._heard_at = self._resumed_at = -math.inf
        self._gap_s = math.inf  # between the last two pings' leaving the queue
        self._may_have_been_silent = False

    def seat(self, now: float, targets: Collection[Target]) -> None:
        """Those that stay keep their turns."""
        wanted, seated = set(targets), set(self.members)
        self.members = deque([*(each for each in self.members if each in wanted), *(wanted - seated)])
        answering = {each for each in targets if each.answers(now)}
        self._answering = len(answering)
        self._last_waits_s = {each: wait_s for each, wait_s in self._last_waits_s.items() if each in answering}

    def next_to_ping(self) -> list[Target]:
        is_suspect = min(islice(self._waits_s, 2), default=0) > QUEUE_S >= self._least_wait_s()
        count = min(BURST, math.ceil(len(self.members) / LEAST_SAMPLES)) if is_suspect else 1
        chosen = list(islice(self.members, count))
        self.members.rotate(-count)
        return chosen

    def note_echo(self, now: float, target: Target, sent_at: float, wait_s: float) -> None:
        self._heard_at = now
        self._look_for_a_silence(sent_at, sent_at + wait_s)
        if sent_at < self._resumed_at:
            return
        self._waits_s.appendleft(wait_s)
        if self._last_waits_s.pop(target, None) is None and len(self._last_waits_s) == MOST_SAMPLES:
            del self._last_waits_s[next(iter(self._last_waits_s))]
        self._last_waits_s[target] = wait_s
        self._losses.append(False)
        self._echoes.append((sent_at, sent_at + wait_s))
        while len(self._echoes) > LEAST_SAMPLES and sent_at - self._echoes[1][0] >= LEAST_SPAN_S:
            self._echoes.popleft()

    def _look_for_a_silence(self, sent_at: float, left_at: float) -> None:
        """After one long gap, a link that was silent passes pings as closely as before, and a slow one does not.

        The pings that were sent during a silence have waited for it to end, so they say nothing of the capacity.
        """
        if not self._echoes or (gap_s := left_at - self._echoes[-1][1]) < 0 or sent_at < self._resumed_at:
            return
        was_silent = self._may_have_been_silent and gap_s < self._gap_s / 4
        self._may_have_been_silent, self._gap_s = gap_s > self._gap_s + OUTAGE_S, gap_s
        if was_silent:
            self._resumed_at = self._echoes[-1][1] + SETTLE_S
            self._echoes.clear()
            self._waits_s.appendleft(0)

    def carried_rate(self, sent_by: Callable[[float], float]) -> float:
        """All that was sent between two pings has left the queue between them. `sent_by` gives the total at a time."""
        if not self._echoes:
            return 0.0
        last = -2 if self._may_have_been_silent and len(self._echoes) > 1 else -1
        (first_sent_at, first_left_at), (sent_at, left_at) = self._echoes[0], self._echoes[last]
        return max(sent_by(sent_at) - sent_by(first_sent_at), 0) / max(left_at - first_left_at, LEAST_SPAN_S / 3)

    def note_loss(self) -> None:
        self._losses.append(True)

    def is_fresh(self, now: float) -> bool:
        return now - self._heard_at < STALE_S

    def presume_nothing(self, *, is_distance: bool) -> None:
        for each in self.members:
            each.presumed_s = math.inf
            if is_distance:
                each.lengthen(self._last_waits_s.get(each, 0))
        if is_distance:
            self._last_waits_s = dict.fromkeys(self._last_waits_s, 0.0)

    def delay_s(self, now: float) -> float:
        """It is 0 if too few destinations answer to speak for the rest."""
        is_known = self.is_fresh(now) and 2 * self._answering > len(self.members)
        return self._least_wait_s() if is_known else 0.0

    @property
    def is_lossy(self) -> bool:
        return sum(self._losses) > HEAVY_LOSS * LOSS_SAMPLES

    def _least_wait_s(self) -> float:
        return min((*self._waits_s, *self._last_waits_s.values()), default=0.0)
