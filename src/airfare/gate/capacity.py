"""Learns what a link carries in one direction, from the delay of probes. Nothing here does any I/O.

While a queue stands, the link is never idle. So the bits between two queued probes, over the time between their leaving
the queue, are its capacity. The limit then goes below that until the queue has drained. After a pause it rises, faster
and faster, until the queue is back or the stated rate is reached.

Five things look like a slower link, and are not:

- A silence. The probes that waited through it leave at the link's full rate, so it only costs one pair of them.
- A longer route. Its delay stays the same while less is sent. The cut is then undone, and the delay is the baseline.
- A radio's jitter. A queue changes smoothly and jitter does not, so it can be measured, and is taken off the delay.
- Traffic that is not being counted, as while the gate has failed open. The queue then stands although nothing is sent.
- A queue in the other direction. It is not in this direction's delay.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from airfare.gate.steady import SteadyCapacity, is_same

CLEAR_S, QUEUED_S = 0.006, 0.015  # Probes count as queued above the first, and a cut begins above the second.
JITTER_TIMES, MOST_JITTER_S, JITTER_SAMPLES = 4.0, 0.03, 60  # So many times the mean jitter is taken off each delay.
LEAST_KBPS = 250
LEAST_SPAN_S, SPAN_S = 0.04, 0.15  # over which the capacity is measured
SILENCE_S = 0.4  # One gap this long between two probes is a silence. Two in a row are a deep fade.
GROWING = 0.9  # A queue is certain once the link carries less than this share of what is sent.
SAFE_SHARE = 0.95  # of the capacity, once the queue has drained
DRAIN_S = 0.25
UNSURE_CUT = (
    0.85  # the least that is left of a limit after a queue that never grew. Little may have been sent just then
)
LEAST_SHARE, LEAST_UNSURE_SHARE = 0.3, 0.8  # of the capacity, while a queue drains, and while it may be none
TRIAL_S, FALL_S, RISE_S = 0.4, 0.010, 0.030  # A delay that falls and rises by less than these in a trial is no queue.
DEEPER_CUTS = 2  # A queue that overflows keeps its delay too, and makes the link seem to carry what it drops.
LEAST_LOST, HEAVY_LOSS = 4, 0.4  # So many lost probes, and so many for each answered round, show an overflow.
LONGEST_SPELL_S = 4.0  # A queue that cuts have not drained by then, and twice its own delay, is not ours.
VAIN_TRIALS = 2  # within that time, through each of which the delay grew, have it ignored for as long
DEAF_S = 15.0  # for which delay is ignored after two such spells

PAUSE_S = 1.5  # after a queue, until the limit rises
USED = 0.75  # of the limit. While less is sent, a rise shows nothing, so it is slow
FIRST_RISE, RISE_GROWTH, FASTEST_RISE, IDLE_RISE = 0.08, 4.0, 0.8, 0.1  # for each second
AMPLE_KBPS = 2000  # Two gates that fill one link cannot talk, so the one with less for each household rises faster.
DEEP_S, STANDING_S = 0.08, 0.6  # A queue that grows by the first, or changes and stands for the second, is no hiccup.
LIFTED = 8  # times the capacity that was last found. A link with no stated rate then has no limit


class Sample(NamedTuple):
    """One probe's way through the link. The totals count all that went before it."""

    delay_s: float  # in this link's own queue
    entered_at: float
    left_at: float
    kbit: float
    elastic_kbit: float  # the part that is not calls or acknowledgements
    lost: int = 0  # probes since the last sample


@dataclass(slots=True)
class _Spell:
    """A run of probes that have all waited."""

    before_kbps: float
    began_at: float
    first_delay_s: float
    passed_kbps: float  # the capacity that was found before, if the limit has risen past that and is being used
    samples: deque[Sample] = field(default_factory=deque)
    cut_at: float = math.inf
    kbps: float = math.inf  # the capacity that it shows
    has_grown: bool = False  # so the link has been seen to carry less than was sent
    is_certain: bool = False  # It has grown, or has shrunk under a cut.
    is_confirmed: bool = False  # so streams are held to it too
    trial: Sample | None = None  # the first since less has been sent
    had_silence: bool = False
    deeper_cuts: int = 0
    uncut_kbps: float = math.inf  # the capacity that it showed before any cut had reached the link
    peak_s: float = 0
    least_delay_s: float = 0  # in any trial since that peak
    answered: int = 0
    lost: int = 0

    @property
    def overflows(self) -> bool:
        """A longer route loses no more probes than a short one."""
        return self.lost >= max(LEAST_LOST, HEAVY_LOSS * self.answered)

    def add(self, sample: Sample, span_s: float) -> None:
        is_silence = bool(self.samples) and sample.left_at - self.samples[-1].left_at > SILENCE_S
        if is_silence and not self.had_silence:
            self.samples.clear()
        self.had_silence = is_silence
        self.answered, self.lost = self.answered + 1, self.lost + sample.lost * (not is_silence)
        if sample.delay_s > self.peak_s:
            self.peak_s = self.least_delay_s = sample.delay_s
        self.samples.append(sample)
        while len(self.samples) > 2 and sample.left_at - self.samples[1].left_at >= span_s:
            self.samples.popleft()


def _stands_unfed(last: Sample, sample: Sample) -> bool:
    """A queue that nothing enters drains as fast as time passes."""
    return sample.kbit == last.kbit and sample.delay_s > last.delay_s - (sample.entered_at - last.entered_at) / 2


class Capacity:
    def __init__(self, stated_kbps: float = math.inf, *, learns: bool = True, jitter_s: float = 0) -> None:
        self.stated_kbps, self.learns = stated_kbps, learns
        self.most_kbps = stated_kbps  # lower if its radio says so
        self.kbps = stated_kbps  # what can be sent with no queue
        self.limit_kbps = stated_kbps  # lower while a queue drains
        self.households = 1.0  # how many are busy behind it
        self._spell: _Spell | None = None
        self._recent: deque[Sample] = deque(maxlen=2)
        self.jitter_s, self._bends = jitter_s, 0
        self.is_binding = False  # whether a learned limit is being used
        self._found_kbps = self._settled_kbps = self._told_kbps = math.inf
        self._rises_at = self._gave_up_at = self._deaf_until = -math.inf
        self._rising_s = 0.0
        self._vain_at: deque[float] = deque(maxlen=VAIN_TRIALS)
        self._for_streams = SteadyCapacity()

    @property
    def is_queued(self) -> bool:
        return self._spell is not None

    @property
    def is_cut(self) -> bool:
        return self._spell is not None and self._spell.cut_at < math.inf

    @property
    def is_testing(self) -> bool:
        """Whether its limit is being used, and has risen past the capacity that was last found."""
        return self.is_binding and self.kbps > self._found_kbps

    @property
    def _steadying_s(self) -> float:
        """The more jitter, the longer a rate must be measured."""
        return 3 * JITTER_TIMES * self.jitter_s

    def streams_kbps(self, now: float) -> float:
        """What streams may be admitted against."""
        return min(self._for_streams.kbps(now, self.kbps), self.most_kbps)

    def is_a_queue(self, delay_s: float) -> bool:
        return delay_s - JITTER_TIMES * self.jitter_s > CLEAR_S

    def restate(self, stated_kbps: float, *, learns: bool) -> None:
        self.stated_kbps, self.learns = stated_kbps, learns
        self.tell(self._told_kbps)

    def tell(self, kbps: float) -> None:
        """Takes the radio's own figure. What has been learned stays, if it is lower."""
        self._told_kbps, before_kbps = kbps, self.most_kbps
        self.most_kbps = min(self.stated_kbps, max(kbps, LEAST_KBPS))

        def within(old_kbps: float) -> float:
            return min(old_kbps, self.most_kbps) if self.learns and old_kbps < before_kbps else self.most_kbps

        self.kbps, self.limit_kbps = within(self.kbps), within(self.limit_kbps)
        if self._spell:
            self._spell.before_kbps = within(self._spell.before_kbps)

    def forget(self, deaf_until: float = -math.inf) -> None:
        """For news that what it has learned no longer holds, and nor would anything learned before `deaf_until`."""
        self._deaf_until = max(self._deaf_until, deaf_until)
        self.kbps = self.limit_kbps = self.most_kbps
        self._spell, self._for_streams = None, SteadyCapacity()

    def widen(self, kbps: float) -> None:
        """For traffic that has been crossing the link uncounted."""
        self.kbps, self._found_kbps = min(self.kbps + kbps, self.most_kbps), self._found_kbps + kbps
        self.start_counting_again()

    def start_counting_again(self) -> None:
        """The totals in later samples have nothing to do with the earlier ones."""
        self._spell, self.limit_kbps = None, self.kbps
        self._recent.clear()

    def note(self, now: float, sample: Sample, later_kbit: float | None = None) -> bool:
        """`later_kbit` has entered the link since, if that is known. Returns whether the delay is a new baseline."""
        last = self._recent[-1] if self._recent else None
        is_unexplained = last is not None and _stands_unfed(last, sample)
        if last:
            self._look_for_new_jitter(now, last, sample)
        self._note_jitter(sample)
        sample = sample._replace(delay_s=sample.delay_s - JITTER_TIMES * self.jitter_s)
        if not self.learns or now < self._deaf_until:
            return False
        if sample.delay_s <= CLEAR_S:
            if self._spell:
                self._end(self._spell, sample)
            if last and now >= self._rises_at and (seconds := sample.left_at - last.left_at) > 0:
                self._rise(seconds, sample.kbit - last.kbit)
                carried_kbps = (sample.kbit - last.kbit) / (seconds + JITTER_TIMES * self.jitter_s)
                self._for_streams.note_carried(SAFE_SHARE * carried_kbps)
            self.limit_kbps = self.kbps
            return False
        if is_unexplained:
            if self._spell:
                self._spell.samples.clear()
            return False
        passed_kbps = self._found_kbps if self.is_testing else math.inf
        spell = self._spell = self._spell or _Spell(self.kbps, now, sample.delay_s, passed_kbps)
        spell.add(sample, SPAN_S + 2 * self._steadying_s)
        self._measure(now, spell)
        if spell.cut_at == math.inf:
            return False
        if now > spell.cut_at + LONGEST_SPELL_S + 2 * spell.peak_s:
            self._give_up(now, spell)
        elif self._is_anothers(spell, sample):
            self._measure_again(now, spell)
            return False
        elif self._is_distance(spell, sample):
            self.undo()
        else:
            self._drain(now, spell, sample, later_kbit)
            self._confirm(now, spell, sample)
        if self._spell is None:
            self._recent.clear()
        return self._spell is None

    def undo(self) -> None:
        """Takes back the cuts of the present spell."""
        if self._spell:
            self.kbps = self.limit_kbps = self._spell.before_kbps
            if self._spell.is_confirmed:
                self._for_streams.undo()
        self._spell = None

    def rest(self, seconds: float) -> None:
        """For a time in which no probe has been answered, since a limit must not outlast its evidence."""
        self._spell = None
        self._rise(seconds, 0)
        self.limit_kbps = self.kbps

    def _look_for_new_jitter(self, now: float, last: Sample, sample: Sample) -> None:
        """No queue drains faster than time passes. Such a fall shows that the cuts since the last pause were wrong."""
        fall_s = last.delay_s - sample.delay_s
        if fall_s - (sample.entered_at - last.entered_at) > FALL_S + 2 * JITTER_TIMES * self.jitter_s:
            self.jitter_s = max(self.jitter_s, min(fall_s / JITTER_TIMES, MOST_JITTER_S))
            self.undo()
            if now < self._rises_at:
                self.kbps = self.limit_kbps = min(max(self.kbps, self._settled_kbps), self.most_kbps)

    def _note_jitter(self, sample: Sample) -> None:
        """One sharp bend, as at the start of a fade, counts for little."""
        if len(self._recent) == 2:
            bend_s = abs(self._recent[1].delay_s - (self._recent[0].delay_s + sample.delay_s) / 2)
            bend_s, self._bends = min(bend_s, 4 * self.jitter_s + CLEAR_S), min(self._bends + 1, JITTER_SAMPLES)
            self.jitter_s = min(self.jitter_s + (bend_s - self.jitter_s) / self._bends, MOST_JITTER_S)
        self._recent.append(sample)

    def _measure(self, now: float, spell: _Spell) -> None:
        first, last = spell.samples[0], spell.samples[-1]
        if (span_s := last.left_at - first.left_at) < LEAST_SPAN_S + self._steadying_s:
            return
        kbps, least_change_s = (last.kbit - first.kbit) / span_s, (1 - GROWING) * span_s
        is_growing = last.delay_s - first.delay_s > least_change_s + JITTER_TIMES * self.jitter_s
        is_shrinking = first.delay_s - last.delay_s > least_change_s
        is_uncut = last.entered_at < spell.cut_at and spell.trial is None
        if spell.cut_at == math.inf:
            is_elastic = (last.elastic_kbit - first.elastic_kbit) / span_s > LEAST_KBPS
            if last.delay_s <= QUEUED_S or kbps < LEAST_KBPS or not (is_elastic or is_growing):
                return
            spell.cut_at, spell.kbps = now, kbps
            self._settled_kbps = self.kbps if now >= self._rises_at else self._settled_kbps
        elif is_growing or (is_shrinking and (kbps > spell.kbps or spell.lost)):
            kbps = min(kbps, spell.kbps) if is_growing else kbps  # An overflow's losses would count as carried.
            spell.kbps = max(kbps, LEAST_KBPS, 0 if is_uncut or spell.lost else spell.uncut_kbps / 2)
        if is_uncut:
            spell.uncut_kbps = spell.kbps
        spell.has_grown |= is_growing or spell.overflows
        spell.is_certain |= spell.has_grown
        self.kbps = min(SAFE_SHARE * spell.kbps, spell.before_kbps)
        self._found_kbps, self._rises_at, self._rising_s = spell.kbps, now + PAUSE_S, 0
        self.is_binding = True

    def _end(self, spell: _Spell, clear: Sample) -> None:
        """A delay that went faster than the cut could have drained it shows that the link carries more."""
        peak, self._spell = max(spell.samples, default=clear), None
        kbps = SAFE_SHARE * (clear.kbit - peak.kbit) / max(clear.left_at - peak.left_at, 1e-6)
        if kbps > self.kbps / GROWING:
            self.kbps = min(kbps, spell.before_kbps)
            self._for_streams.note_carried(self.kbps)
        if not spell.has_grown and spell.before_kbps < math.inf:
            self.kbps = max(self.kbps, UNSURE_CUT * spell.before_kbps)

    def _is_anothers(self, spell: _Spell, sample: Sample) -> bool:
        """Whether the delay has grown through a whole trial, in which far less was sent than the link had carried."""
        if (trial := spell.trial) is None or (seconds := sample.entered_at - trial.entered_at) < TRIAL_S:
            return False
        has_grown = sample.delay_s - trial.delay_s > RISE_S + 2 * JITTER_TIMES * self.jitter_s
        return has_grown and (sample.kbit - trial.kbit) / seconds < spell.uncut_kbps / 2

    def _is_distance(self, spell: _Spell, sample: Sample) -> bool:
        if (trial := spell.trial) is None:
            spell.trial = sample if sample.entered_at >= spell.cut_at else None
            return False
        if (seconds := sample.entered_at - trial.entered_at) < TRIAL_S:
            return False
        change_s, sent_kbps = sample.delay_s - trial.delay_s, (sample.kbit - trial.kbit) / seconds
        spell.trial, spell.is_certain = sample, spell.is_certain or change_s < -FALL_S
        if spell.lost and sample.delay_s < spell.least_delay_s - FALL_S:  # The cuts work.
            spell.least_delay_s, spell.deeper_cuts, spell.cut_at = sample.delay_s, 0, sample.entered_at
        if not -FALL_S < change_s < RISE_S or sent_kbps >= self.kbps:
            return False
        if spell.deeper_cuts == DEEPER_CUTS or not (
            spell.is_certain or spell.lost or sent_kbps < GROWING * self.limit_kbps
        ):
            return True
        spell.kbps, spell.trial, spell.deeper_cuts = (
            max(min(spell.kbps, sent_kbps), LEAST_KBPS),
            None,
            spell.deeper_cuts + 1,
        )
        self.kbps = min(SAFE_SHARE * spell.kbps, self.kbps)
        return False

    def _drain(self, now: float, spell: _Spell, sample: Sample, later_kbit: float | None) -> None:
        """A probe tells of the queue as it was. What has been sent since then tells how it is now."""
        queue_s = sample.delay_s
        if later_kbit is not None:
            queue_s = max(queue_s + later_kbit / spell.kbps - (now - sample.entered_at), 0)
        least_share = LEAST_SHARE if spell.is_certain else LEAST_UNSURE_SHARE
        self.limit_kbps = self.kbps * max(1 - queue_s / DRAIN_S, least_share)

    def _confirm(self, now: float, spell: _Spell, sample: Sample) -> None:
        growth_s = sample.delay_s - spell.first_delay_s
        stands = abs(growth_s) > 2 * FALL_S and now > spell.began_at + STANDING_S
        is_again = is_same(self.kbps, spell.passed_kbps)
        if spell.is_confirmed or growth_s > DEEP_S or spell.overflows or stands or is_again:
            self._for_streams.fall(now, self.kbps, is_new=not spell.is_confirmed)
            spell.is_confirmed = True

    def _measure_again(self, now: float, spell: _Spell) -> None:
        """The link may have faded further during the trial, but not time after time."""
        self._vain_at.append(now)
        if len(self._vain_at) == VAIN_TRIALS and now < self._vain_at[0] + LONGEST_SPELL_S:
            self._deaf_until = now + LONGEST_SPELL_S
        else:
            spell.is_confirmed = False  # So that streams stay cut.
        self.undo()

    def _give_up(self, now: float, spell: _Spell) -> None:
        """Someone else's traffic fills the queue, so a cut would only hand the link to it."""
        if now < self._gave_up_at + DEAF_S:
            self._deaf_until, spell.before_kbps = now + DEAF_S, self.most_kbps
        self._gave_up_at = now
        self.undo()

    def _rise(self, seconds: float, kbit: float) -> None:
        self.is_binding = self.kbps < self.most_kbps and kbit >= USED * self.kbps * seconds
        if self.kbps >= self.most_kbps:
            return
        rise = IDLE_RISE
        if self.is_binding:
            self._rising_s = min(self._rising_s + seconds, 10)
            rise = min(FIRST_RISE * RISE_GROWTH**self._rising_s, FASTEST_RISE)
            rise *= min(max(math.sqrt(AMPLE_KBPS * self.households / self.kbps), 0.7), 1.5)
        self.kbps = min(self.kbps * math.exp(rise * min(seconds, 1)), self.most_kbps)
        if self.most_kbps == math.inf and self.kbps > LIFTED * self._found_kbps:
            self.kbps = math.inf
