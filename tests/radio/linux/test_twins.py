from random import Random
from types import SimpleNamespace

from airfare.protocol.constants import BEAT_S
from airfare.radio.linux.twins import Twins

TICK_S = 0.1


def first_silence(datagrams_at, beacons_until):
    """Control datagrams arrive by the spare link alone. The fast one brings a beacon each second, for a while."""
    twins = Twins()
    for tick in range(1, 100):
        now = tick * TICK_S
        for _ in (at for at in datagrams_at if now - TICK_S < at <= now):
            twins.hear("spare", b"b")
        heard_at = {"fast": min(now // 1, beacons_until), "spare": now // 1}
        links = {link: {"b": SimpleNamespace(source=b"b", heard_at=at)} for link, at in heard_at.items()}
        if silent := twins.review(now, links):
            return now, silent
    return None


def test_a_link_that_misses_the_heartbeats_which_its_twin_brings_is_found_within_two_seconds():
    at, silent = first_silence([beat * BEAT_S for beat in range(30)], beacons_until=2)
    assert 3.5 < at < 4 and silent == {("fast", "b")}


def test_an_idle_link_is_not_condemned_for_lost_beacons_or_for_one_lost_burst():
    assert first_silence([], beacons_until=2) is None
    assert first_silence([5.01, 5.02, 5.03, 5.04], beacons_until=2) is None


def test_a_link_that_loses_three_multicasts_in_ten_is_not_condemned_beside_a_clean_twin():
    """For an hour. A probe and its answer fare no better here, although Wi-Fi retries unicasts."""
    twins, rng, unicasts = Twins(), Random(1), Random(2)
    lossy, clean = (SimpleNamespace(source=b"b", heard_at=0) for _ in range(2))
    beat_at = 0
    for tick in range(36_000):
        now = tick * TICK_S
        if now >= beat_at:
            beat_at += BEAT_S
            twins.hear("clean", b"b")
            if rng.random() > 0.3:
                twins.hear("lossy", b"b")
        if tick % 10 == 0:
            clean.heard_at = now
            if rng.random() > 0.3:
                lossy.heard_at = now
        assert not twins.review(now, {"clean": {"b": clean}, "lossy": {"b": lossy}})
        for link, _ in twins.suspects(now):
            if link == "clean" or min(unicasts.random(), unicasts.random()) > 0.3:
                twins.hear_answer(link, b"b")
