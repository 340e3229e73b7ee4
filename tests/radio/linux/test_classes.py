"""The commands for `tc`, against a model of one queue."""

import re

import pytest

from airfare.model.stream import Borrowing
from airfare.protocol.ports import Crossing
from airfare.radio.linux.shaping.classes import (
    BORROWING,
    CATCH_UP_CHECKS,
    FILMS,
    FRAME_BYTES,
    GRANTED,
    HOUSEHOLDS,
    LAYERED_QUEUE_BYTES,
    LAYERED_QUEUE_S,
    RESOLUTION,
    ROOT,
    SMALL,
    STREAMS,
    UNGRANTED,
    Classes,
    Pace,
    Shaper,
    class_id,
)
from airfare.radio.linux.shaping.lending import Loans
from airfare.radio.linux.shaping.limits import Limits
from airfare.radio.settings import LightSettings

FRAMING = 1242 / 1200  # of UDP over IPv4


def test_an_obedient_senders_queue_is_short_again_half_a_minute_after_a_cut_behind_a_key_frame():
    classes, number = Classes("mesh0", LightSettings()), STREAMS.start

    def shape(kbps):
        list(classes.change(None, {number: Shaper(kbps, layered=True)}, Loans()))
        commands = "\n".join(each for each in classes.asked() if f"{class_id(number)} " in each)
        return int(re.search(r"htb rate (\d+)", commands)[1]), int(re.search(r"limit (\d+)", commands)[1])

    shape(4000)
    backlog_bytes = 216_000
    for _ in range(30):
        rate_kbps, limit_bytes = shape(500)
        taken_bytes = min(500 * 125 * FRAMING, max(0, limit_bytes + rate_kbps * 125 - backlog_bytes))
        backlog_bytes = max(0, backlog_bytes + taken_bytes - rate_kbps * 125)
        classes.note_backlogs({class_id(number): backlog_bytes})
    assert backlog_bytes <= LAYERED_QUEUE_BYTES


def rates_after_a_cut(overflowing):
    """At each check, for a queue that never drains."""
    classes, number, rates = Classes("mesh0", LightSettings()), STREAMS.start, []
    for kbps in 4000, *[500] * 100:
        list(classes.change(None, {number: Shaper(kbps, layered=True)}, Loans()))
        rates.append(int(re.search(rf"{class_id(number)} htb rate (\d+)", "\n".join(classes.asked()))[1]))
        classes.note_backlogs({class_id(number): 200_000}, [class_id(number)] * overflowing)
    return rates[1:]


def test_a_sender_that_ignores_a_cut_gets_no_more_than_its_grant():
    assert set(rates_after_a_cut(overflowing=True)) == {530}


def test_a_sender_that_keeps_its_queue_long_on_purpose_does_not_catch_up_for_ever():
    rates = rates_after_a_cut(overflowing=False)
    assert max(rates) == 562 and set(rates[CATCH_UP_CHECKS.stop :]) == {530}


def rates_on_a_full_link(layered_kbps):
    """What HTB guarantees to each class, when a download has reserved the rest of 95% of 20 Mbps."""
    pace = Pace(20_000, layered_kbps, 19_000 - layered_kbps)
    shapers = {
        STREAMS.start: Shaper(pace.reserved_kbps, layered=True),
        HOUSEHOLDS.start: Shaper(pace.yielding_kbps, False, Borrowing.LAST, "next"),
    }
    commands = "\n".join(Classes("mesh0", LightSettings()).change(pace, shapers, Loans()))
    return {int(number, 16): int(kbps) for number, kbps in re.findall(r"classid af:(\w+) htb rate (\d+)", commands)}


@pytest.mark.parametrize("layered_kbps", [1000, 7350, 16_000])
def test_a_borrower_makes_room_for_small_packets_and_other_traffic_within_the_pace(layered_kbps):
    rates = rates_on_a_full_link(layered_kbps)
    assert rates[STREAMS.start] >= layered_kbps * FRAMING
    assert rates[UNGRANTED] >= 0.05 * 20_000 and rates[SMALL] >= 0.1 * 20_000
    assert sum(rates[each] for each in (STREAMS.start, HOUSEHOLDS.start, UNGRANTED, SMALL, RESOLUTION)) <= rates[ROOT]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it yields to small packets and other traffic")
def test_a_borrower_is_sure_of_its_whole_grant_on_a_full_link():
    assert rates_on_a_full_link(7350)[HOUSEHOLDS.start] >= 19_000 - 7350


@pytest.mark.parametrize("link_kbps", [50_000, 10_000])
def test_upper_layers_can_wait_no_longer_at_a_later_relay_than_at_their_first(link_kbps):
    classes = Classes("mesh0", LightSettings())
    commands = "\n".join([*classes.build(), *classes.change(Pace(link_kbps), {}, Loans())])
    queue, limit = re.findall(rf"qdisc .* parent {class_id(GRANTED)} (.*)limit (\d+)", commands)[-1]
    room_bytes = int(limit) * (FRAME_BYTES if "pfifo" in queue else 1)
    assert room_bytes / 125 / link_kbps <= LAYERED_QUEUE_S


@pytest.mark.parametrize("link_kbps", [20_000, 12_000, 5000])
def test_what_borrowers_are_sure_of_at_a_later_relay_leaves_room_for_a_layered_stream_even_in_a_fade(link_kbps):
    news = Crossing("far", "news", "10.0.0.2", 5000, "previous", "next", 2, 4000, base_kbps=500)
    film = Crossing("far", "film", "10.0.0.2", None, "previous", "next", 2, 15_000, borrows=True, base_kbps=6000)
    commands = "\n".join(Classes("mesh0", LightSettings()).change(Pace(link_kbps).carrying([news, film]), {}, Loans()))
    rates = {int(number, 16): int(kbps) for number, kbps in re.findall(r"classid af:(\w+) htb rate (\d+)", commands)}
    assert 4000 * FRAMING + sum(rates[each] for each in (BORROWING, UNGRANTED, SMALL, RESOLUTION)) <= rates[ROOT]
    assert rates[BORROWING] >= 6000 or link_kbps < 10_000


@pytest.mark.parametrize("link_kbps", [20_000, 12_000, 5000])
def test_each_passing_film_is_sure_of_its_own_base_layer_but_leaves_room_for_a_layered_stream_in_a_fade(link_kbps):
    news = Crossing("far", "news", "10.0.0.2", 5000, "previous", "next", 2, 4000, base_kbps=500)
    borrowers = [
        Crossing("far", to, to, None, "previous", "next", 2, 5000, borrows=True, base_kbps=base_kbps)
        for to, base_kbps in (("10.0.0.3", 4000), ("10.0.0.4", 2000), ("10.0.0.5", 1))
    ]
    pace = Pace(link_kbps).carrying([news, *borrowers], {"10.0.0.3": FILMS[0], "10.0.0.4": FILMS[1]})
    commands = "\n".join(Classes("mesh0", LightSettings()).change(pace, {}, Loans()))
    rates = {int(number, 16): int(kbps) for number, kbps in re.findall(r"classid af:(\w+) htb rate (\d+)", commands)}
    sharing = *FILMS[:2], BORROWING, UNGRANTED, SMALL, RESOLUTION
    assert 4000 * FRAMING + sum(rates[each] for each in sharing) <= rates[ROOT]
    assert (rates[FILMS[0]] >= 4000 and rates[FILMS[1]] >= 2000) or link_kbps < 10_000


def films_classes(*addresses, destination=None):
    """Those that a later relay gives to the flows of films that pass through it, one to each address."""
    limits = Limits()
    limits.cross(
        [
            Crossing("far", f"film{n}", to, None, "previous", "next", 2, 5000, True, 1500, destination=destination)
            for n, to in enumerate(addresses)
        ]
    )
    return {flow: rule.film_number for flow, rule in limits.plan().rules.items() if rule.film_number}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/downloads-took-a-films-base-layer.md")
def test_two_films_to_one_address_have_a_class_each_at_a_later_relay():
    assert len(set(films_classes("10.0.0.3", "10.0.0.3").values())) == 2


@pytest.mark.parametrize(("ladder_layers", "is_known"), [(4, False), (5, True)])
def test_a_later_relay_is_ready_for_a_fifth_layer_before_the_stream_is_raised_to_it(ladder_layers, is_known):
    limits = Limits()
    limits.cross([Crossing("far", "news", "10.0.0.2", 5000, "previous", "next", 4, 800, ladder_layers=ladder_layers)])
    assert any(rule.has_all_marks for rule in limits.plan().rules.values()) == is_known


def test_a_films_class_at_a_later_relay_takes_more_than_tcp():
    assert {flow.protocol for flow in films_classes("10.0.0.3")} - {"tcp"}


def test_a_film_has_its_class_at_a_later_relay_for_every_address_of_an_ipv6_household():
    classes = {str(flow.destination): number for flow, number in films_classes("fd00:1::3", "fd00:2::3").items()}
    assert classes["fd00:1::/64"] == classes["fd00:1::3/128"] != classes["fd00:2::/64"] == classes["fd00:2::3/128"]


def test_films_to_homes_that_share_a_64_keep_a_class_each():
    classes = {str(flow.destination): number for flow, number in films_classes("fd00:1::3", "fd00:1::4").items()}
    assert classes == {"fd00:1::3/128": FILMS[0], "fd00:1::4/128": FILMS[1]}


def test_a_film_to_a_prefix_has_its_class_at_a_later_relay():
    classes = films_classes("10.0.0.3", destination="10.0.0.0/24")
    assert {str(flow.destination): number for flow, number in classes.items()} == {
        "10.0.0.3/32": FILMS[0],
        "10.0.0.0/24": FILMS[0],
    }


@pytest.mark.parametrize("destination", ["10.0.0.0/24", "10.0.0.4", "10.0.0.3/24", "::::"])
def test_a_destination_that_two_films_share_or_that_is_invalid_leaves_each_its_own_class(destination):
    assert films_classes("10.0.0.3", "10.0.0.4", destination=destination) == films_classes("10.0.0.3", "10.0.0.4")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-film-to-a-second-address.md")
def test_two_films_to_one_prefix_by_different_addresses_have_a_class_for_the_rest_of_it():
    classes = films_classes("10.0.0.3", "10.0.0.4", destination="10.0.0.0/24")
    assert any(flow.destination.prefixlen == 24 for flow in classes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/many-films-wait-at-a-later-relay.md")
def test_the_queues_of_many_passing_films_hold_half_a_second_of_the_link_together():
    numbers = {f"10.0.0.{n}": FILMS[n] for n in range(16)}
    films = [Crossing("far", to, to, None, "previous", "next", 1, 250, borrows=True, base_kbps=250) for to in numbers]
    commands = "\n".join(Classes("mesh0", LightSettings()).change(Pace(6000).carrying(films, numbers), {}, Loans()))
    limits = [re.search(rf"parent {class_id(each)} .*limit (\d+)", commands)[1] for each in numbers.values()]
    assert sum(map(int, limits)) / 125 / 6000 <= LAYERED_QUEUE_S


@pytest.mark.parametrize("kbps", [500, 230, 200])
def test_a_slow_streams_queue_holds_ten_frames(kbps):
    shapers = {STREAMS.start: Shaper(kbps, layered=False)}
    commands = "\n".join(Classes("mesh0", LightSettings()).change(None, shapers, Loans()))
    assert int(re.search(rf"parent {class_id(STREAMS.start)} .*limit (\d+)", commands)[1]) == 10 * FRAME_BYTES
