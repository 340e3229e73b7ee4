"""Sees a link's queue and losses with the neighbour's help, for a radio that shows no counters.

A probe is marked as video, so it waits and is lost as video does. The neighbour answers with the time, by its own
clock, at which each of the last few arrived. The two clocks differ by an unknown amount, but the quickest recent
probe met an empty queue, so any other's excess over it is its wait.
"""

import math
from collections import deque
from collections.abc import Callable

from msgspec import Struct

from airfare.radio.capacity.delivery import Counts, Delivery
from airfare.radio.capacity.health import LONG_S
from airfare.radio.capacity.padded import PADDED_KBIT, PADDING_BYTES, TRAIN_LENGTH, Trains, Witnesses
from airfare.radio.capacity.readings import Reading
from airfare.radio.capacity.trial import Trial

PROBE_S = 0.19  # between probes on a link that carries video
PURPOSE_OF_PROBE, PURPOSE_OF_RECEIPT = b"airfare probe", b"airfare receipt"
LISTED = TRAIN_LENGTH + 2  # probes in each receipt, so that a lost receipt is not taken for a lost probe
WITNESSES_KBPS = PADDED_KBIT / PROBE_S
OVERDUE_S = 0.3  # a probe that has gone unanswered this long is taken to be waiting still
GIVE_UP_S = 2.0
QUICKEST_OF = 300  # probes, which is a minute: in that time, clocks drift apart by a few milliseconds at most
CLOCK_STEP_S = 10.0  # no queue is this long, so the neighbour's clock has started again


class CapacityProbe(Struct, frozen=True, array_like=True):
    nonce: int
    padding: bytes = b""


class Receipt(Struct, frozen=True, array_like=True):
    arrivals: tuple[tuple[int, int], ...]  # a nonce and its time in milliseconds, oldest first
    received_bytes: int | None = None  # over this link, as of the last of those, if it can count them


class Prober:
    """Both ends' parts, for one neighbour. Only a receipt for a probe that is still out counts, so replays do not."""

    def __init__(self) -> None:
        self.due = -math.inf
        self.is_overdue = False  # whether the last reading took silence for a wait
        self.has_met_a_queue = False  # whether a receipt has shown a wait or a loss since the probes became overdue
        self._out: dict[int, float] = {}  # when each was sent, oldest first
        self._transits: deque[float] = deque(maxlen=QUICKEST_OF)
        self._delay_s = 0.0
        self._delivered = self._lost = 0
        self._arrivals: deque[tuple[int, int]] = deque(maxlen=LISTED)
        self._witnesses, self._trains = Witnesses(), Trains()
        self.delivery = Delivery()
        self._trial: Trial | None = None
        self._counted_at = -math.inf  # While receipts have counts, those show an overflow, and no witness is needed.
        self._fell_silent = False  # since the last train. A deep fade can fill a queue that fast.

    @property
    def trial(self) -> Trial | None:
        """The one that is under way."""
        return self._trial if self._trial and not self._trial.outcome else None

    def probe(self, now: float, nonce: int, counts: Counts | None = None) -> CapacityProbe:
        if counts:
            self.delivery.note_probe(now, nonce, counts.sent)
        self.due = now + PROBE_S
        self._out[nonce] = now
        return CapacityProbe(nonce)

    def padded(self, now: float, new_nonce: Callable[[], int], *, wants_a_train: bool) -> list[CapacityProbe]:
        """Returns those that should follow the small probe which has just been sent."""
        nonces = []
        if self._fell_silent or (wants_a_train and now >= self._trains.due):
            nonces = self._trains.send(now, new_nonce)
            self._fell_silent = False
        elif (
            self._witnesses.are_needed
            and now > self._counted_at + GIVE_UP_S
            and len(self._witnesses.out) < GIVE_UP_S / PROBE_S
        ):
            nonces = [new_nonce()]
            self._witnesses.out[nonces[0]] = now
        return [CapacityProbe(nonce, bytes(PADDING_BYTES)) for nonce in nonces]

    def begin(self, now: float, trial: Trial) -> None:
        """After a long idleness, the two clocks may have drifted further apart than a short wait lasts."""
        if now > self.due + QUICKEST_OF * PROBE_S:
            self._transits.clear()
        self._trial = trial

    def padding(self, now: float, new_nonce: Callable[[], int]) -> list[CapacityProbe]:
        """Returns those that its trial may send now."""
        probes = self.trial.send(now, new_nonce) if self.trial else []
        return [CapacityProbe(nonce, bytes(PADDING_BYTES * is_padded)) for nonce, is_padded in probes]

    def answer(self, now: float, probe: CapacityProbe, counts: Counts | None = None) -> Receipt:
        self._arrivals.append((probe.nonce, round(now * 1000)))
        return Receipt(tuple(self._arrivals), counts.received if counts else None)

    def take(self, receipt: Receipt) -> None:
        """A queue keeps its order, so a probe that a later one has overtaken is lost."""
        for nonce, arrived_ms in receipt.arrivals:
            self._witnesses.note_arrival(nonce)
            self._trains.note_arrival(nonce, arrived_ms)
            if (sent_at := self._out.pop(nonce, None)) is not None:
                lost = self._lost
                self._give_up(sent_before=sent_at)
                self._time(arrived_ms / 1000 - sent_at)
                self._lost += self._witnesses.overtaken_by(sent_at, self._delay_s)
                self._trains.overtaken_by(sent_at)
                self.has_met_a_queue |= self._lost > lost or self._delay_s > LONG_S

    def measure(self, now: float, receipt: Receipt) -> None:
        if not (receipt.arrivals and self._transits):
            return
        if self.trial:
            quickest_s = min(self._transits)
            for nonce, arrived_ms in receipt.arrivals:
                self.trial.note_arrival(now, nonce, arrived_ms / 1000, quickest_s)
        if receipt.received_bytes is not None:
            (nonce, arrived_ms), self._counted_at = receipt.arrivals[-1], now
            if self.trial and (sent_bytes := self.delivery.sent_by(nonce)) is not None:
                self.trial.note_counts(arrived_ms / 1000, Counts(sent_bytes, receipt.received_bytes))
            self.delivery.note_arrival(now, nonce, arrived_ms / 1000, receipt.received_bytes, min(self._transits))

    def read(self, now: float) -> Reading:
        """Silence counts as a wait, but never as loss: the link may be cut, or its receipts held up on the way back."""
        self._out = {nonce: sent_at for nonce, sent_at in self._out.items() if sent_at > now - CLOCK_STEP_S}
        waited_s = min(now - next(iter(self._out.values()), now), GIVE_UP_S)
        was_overdue, self.is_overdue = self.is_overdue, waited_s > OVERDUE_S
        if not was_overdue:
            self.has_met_a_queue = self._delay_s > LONG_S
        delay_s = max(self._delay_s, waited_s) if self.is_overdue else self._delay_s
        reading = Reading(
            delay_s,
            self._delivered,
            self._lost,
            presumed_s=delay_s - self._delay_s,
            most_kbps=self._trains.most_kbps - WITNESSES_KBPS,
            proven_kbps=self._trains.proven_kbps(now) - WITNESSES_KBPS,
            is_counted=now <= self._counted_at + GIVE_UP_S,
        )
        self._delivered = self._lost = 0
        return reading

    def rest(self) -> None:
        """While the link is idle or down. What becomes of the probes that are out says nothing of its next load."""
        self._fell_silent |= self.is_overdue
        self._out, self._delivered, self._lost, self.is_overdue = {}, 0, 0, False
        self._witnesses.out.clear()

    def _give_up(self, sent_before: float) -> None:
        still_out = {nonce: sent_at for nonce, sent_at in self._out.items() if sent_at >= sent_before}
        self._lost += len(self._out) - len(still_out)
        self._out = still_out

    def _time(self, transit_s: float) -> None:
        if self._transits and abs(transit_s - self._transits[-1]) > CLOCK_STEP_S:
            self._transits.clear()
        self._transits.append(transit_s)
        self._delay_s = transit_s - min(self._transits)
        self._delivered += 1
