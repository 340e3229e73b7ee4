"""A flood on a fenced link that claims far too much, in a queue that it shares with a stream."""

import math

import pytest

from airfare.radio.capacity.delivery import PAYLOAD, Counts, Overload
from airfare.radio.capacity.readings import Reading
from airfare.radio.capacity.shown import FIRST_KBPS, SAFE, Fenced, ShownSpeed

FIGURE_KBPS, TICK_S = 200_000, 0.1


class Flood:
    """A probe leaves at each tick, and its receipt is read at the next."""

    def __init__(self, true_kbps, stream_share):
        self.true_kbps, self.stream_share, self.wanted_kbps = true_kbps, stream_share, math.inf
        self.unused_share = 0  # of the stream's
        self.shown, self.kbps, self.is_answered = ShownSpeed(), 0, True
        self._now = self._sent_bytes = self.wait_s = self._probed_wait_s = 0

    def run(self, seconds):
        """Returns the longest wait."""
        longest_s = 0
        for _ in range(round(seconds / TICK_S)):
            self._now += TICK_S
            self._sent_bytes += self.kbps * TICK_S * 125 / PAYLOAD
            used = self.stream_share - self.unused_share
            self.wait_s = max(self.wait_s + (self.kbps / self.true_kbps + used - 1) * TICK_S, 0)
            longest_s = max(longest_s, self.wait_s)
            spare = 0.98 - 1.1 * self.stream_share
            is_full = self.kbps >= 0.85 * spare * min(self.shown.kbps, FIGURE_KBPS)
            reading, self._probed_wait_s = Reading(self._probed_wait_s, self.is_answered, 0), self.wait_s
            self.shown.wants_probes(self._now, Counts(round(self._sent_bytes), 0))
            fenced = Fenced(is_full, 0, used, 1 - self.stream_share, spare)
            self.shown.step(self._now, reading, 0, fenced, 0)
            self.kbps = min(spare * min(self.shown.kbps, FIGURE_KBPS), self.shown.most_kbps(0), self.wanted_kbps)
        return longest_s


@pytest.mark.parametrize("stream_share", [0.03, 0.2, 0.6])
@pytest.mark.parametrize("true_kbps", [6000, 20_000, 100_000, 190_000])
def test_neither_the_first_flood_nor_any_later_try_makes_a_packet_wait_for_60_ms(true_kbps, stream_share):
    flood = Flood(true_kbps, stream_share)
    assert flood.run(300) < 0.06
    assert flood.kbps > 0.65 * (1 - stream_share) * true_kbps


@pytest.mark.parametrize("rivals_airtime", [0.6, 0.8, 1.0])
def test_a_rivals_burst_that_ends_a_try_does_not_let_the_link_send_more_than_it_has_shown(rivals_airtime):
    flood = Flood(20_000, 0.6)
    while not (flood.shown.is_stepping and flood.kbps > 4000):
        flood.run(TICK_S)
    spare = 0.98 - 1.1 * flood.stream_share
    flood.shown.step(flood._now, Reading(0.05, True, 0), 0, Fenced(False, 0, rivals_airtime, 0.4, spare), 0)
    assert spare * flood.shown.kbps <= flood.kbps


def test_a_true_figure_is_reached_and_the_next_flood_has_it_at_once():
    flood = Flood(FIGURE_KBPS, 0.2)
    flood.run(12)
    flood.wanted_kbps = 0
    flood.run(100)
    flood.wanted_kbps = math.inf
    assert flood.run(TICK_S) == 0 and flood.kbps == pytest.approx(0.76 * FIGURE_KBPS)


def test_a_radios_silence_delays_the_steps_by_under_2_s():
    calm, disturbed = Flood(FIGURE_KBPS, 0.2), Flood(FIGURE_KBPS, 0.2)
    calm.run(5), disturbed.run(2)
    disturbed.wait_s = 0.3
    disturbed.run(5)
    assert disturbed.kbps > calm.kbps


def test_no_step_is_taken_without_a_receipt():
    flood = Flood(FIGURE_KBPS, 0.2)
    flood.is_answered = False
    flood.run(10)
    assert flood.kbps == FIRST_KBPS


def test_what_a_link_has_sent_in_the_airtime_of_a_new_grant_no_longer_counts():
    flood = Flood(20_000, 0.03)
    flood.wanted_kbps = 15_000
    flood.run(10)
    flood.stream_share, flood.wanted_kbps = 0.6, math.inf
    assert flood.run(30) < 0.06


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the steps count airtime that a stream is not using")
def test_a_stream_that_begins_to_use_its_grant_finds_room_beside_a_download_that_has_met_no_limit():
    flood = Flood(20_000, 0.6)
    flood.unused_share, flood.wanted_kbps = 0.6, 18_000
    flood.run(10)
    flood.unused_share = 0
    assert flood.run(1) < 0.06


def test_downloads_have_their_speed_20_s_after_a_fade():
    flood = Flood(2000, 0.2)
    flood.shown.note(0, Overload(2000, 0.3, 0), 0)
    flood.run(30)
    flood.true_kbps = 20_000
    assert flood.run(20) < 0.06 and flood.kbps > 0.65 * 0.8 * 20_000


def test_an_overload_from_before_a_cut_is_not_cut_again():
    shown = ShownSpeed()
    shown.note(0, Overload(10_000, 0.3, 0), 0)
    shown.note(0.6, Overload(3000, 0.3, 0.1), 0)
    assert shown.kbps == SAFE * 10_000
