"""The tree of classes, against a model of one queue."""

import asyncio

import pytest

from airfare.model.stream import Borrowing, Grant, Packets, State, Stream
from airfare.protocol.ports import Crossing
from airfare.radio.linux.datapath.htb import Counts
from airfare.radio.linux.saved_macs import SavedMacs
from airfare.radio.linux.shaping.carried import CarriedStreams
from airfare.radio.linux.shaping.classes import (
    CATCH_UP_CHECKS,
    FILMS,
    FRAME_BYTES,
    GRANTED,
    LAYERED_QUEUE_BYTES,
    LAYERED_QUEUE_S,
    POOLS,
    RESOLUTION,
    ROOT,
    SMALL,
    STREAMS,
    UNGRANTED,
    Classes,
    Shaper,
)
from airfare.radio.linux.shaping.lending import Loan, Loans
from airfare.radio.linux.shaping.limits import Limits
from airfare.radio.linux.shaping.pace import Pace

FRAMING = 1242 / 1200  # of UDP over IPv4


def test_an_obedient_senders_queue_is_short_again_half_a_minute_after_a_cut_behind_a_key_frame():
    classes, number = Classes(), STREAMS.start

    def shape(kbps):
        classes.change({number: Shaper(kbps, layered=True)}, [number], Loans())
        return classes.tree[number].kbps, classes.tree[number].leaf.bytes

    shape(4000)
    backlog_bytes = 216_000
    for _ in range(30):
        rate_kbps, limit_bytes = shape(500)
        taken_bytes = min(500 * 125 * FRAMING, max(0, limit_bytes + rate_kbps * 125 - backlog_bytes))
        backlog_bytes = max(0, backlog_bytes + taken_bytes - rate_kbps * 125)
        classes.note_counts({number: Counts(backlog=backlog_bytes)})
    assert backlog_bytes <= LAYERED_QUEUE_BYTES


def rates_after_a_cut(overflowing):
    """At each check, for a queue that never drains."""
    classes, number, rates = Classes(), STREAMS.start, []
    for kbps in 4000, *[500] * 100:
        classes.change({number: Shaper(kbps, layered=True)}, [number], Loans())
        rates.append(classes.tree[number].kbps)
        classes.note_counts({number: Counts(backlog=200_000, drops=len(rates) * overflowing)})
    return rates[1:]


def test_a_sender_that_ignores_a_cut_gets_no_more_than_its_grant():
    assert set(rates_after_a_cut(overflowing=True)) == {530}


def test_a_sender_that_keeps_its_queue_long_on_purpose_does_not_catch_up_for_ever():
    rates = rates_after_a_cut(overflowing=False)
    assert max(rates) == 562 and set(rates[CATCH_UP_CHECKS.stop :]) == {530}


def tree_of(pace, shapers=None):
    classes = Classes()
    classes.pace = pace
    classes.change(shapers or {}, shapers or (), Loans())
    return classes.tree


def rates_of(pace, shapers=None):
    """What HTB guarantees to each class, in kbps of frames."""
    return {number: each.kbps for number, each in tree_of(pace, shapers).items()}


def sure_of_together(rates):
    """Small packets count against their parent's rate."""
    streams = (kbps for number, kbps in rates.items() if FILMS.start <= number < POOLS.stop)
    return sum(streams) + max(rates[UNGRANTED], rates[SMALL] + rates[UNGRANTED] * (rates[SMALL] > rates[UNGRANTED]))


@pytest.mark.parametrize("layered_kbps", [1000, 7350, 16_000])
def test_a_stream_leaves_room_for_small_packets_and_other_traffic_within_the_pace(layered_kbps):
    shapers = {
        STREAMS.start: Shaper(layered_kbps, layered=True),
    }
    rates = rates_of(Pace(20_000, layered_kbps), shapers)
    assert rates[STREAMS.start] >= layered_kbps * FRAMING
    assert rates[UNGRANTED] >= 0.05 * 20_000 and rates[SMALL] >= 0.1 * 20_000
    assert sure_of_together(rates) + rates[RESOLUTION] <= rates[ROOT]


@pytest.mark.parametrize("borrows", [Borrowing.FIRST, Borrowing.LAST])
def test_a_borrower_is_sure_of_its_whole_grant_on_a_full_link(borrows):
    film_kbps = 19_000 - 7350
    shapers = {STREAMS[0]: Shaper(7350, layered=True), STREAMS[1]: Shaper(film_kbps, False, borrows, "next", 500)}
    rates = rates_of(Pace(20_000, 7350 + 500, film_kbps - 500), shapers)
    assert rates[STREAMS[1]] >= film_kbps * FRAMING
    assert sure_of_together(rates) + rates[RESOLUTION] <= rates[ROOT]


@pytest.mark.parametrize("link_kbps", [50_000, 10_000])
def test_upper_layers_can_wait_no_longer_at_a_later_relay_than_at_their_first(link_kbps):
    room_bytes = tree_of(Pace(link_kbps))[GRANTED].leaf.bytes
    assert room_bytes / 125 / link_kbps <= LAYERED_QUEUE_S


def film(name, to, kbps=5000, base_kbps=1500, **packets):
    return Crossing("far", name, to, None, "previous", "next", 2, kbps, True, base_kbps, packets=Packets(**packets))


def carrying(link_kbps, crossings):
    limits = Limits()
    limits.cross(crossings)
    (streams := CarriedStreams()).follow(crossings)
    return Pace(link_kbps).carrying(streams.by_neighbour.values(), crossings, limits.film_classes)


@pytest.mark.parametrize("link_kbps", [20_000, 12_000, 5000])
def test_each_passing_film_is_sure_of_its_own_base_layer_but_leaves_room_for_a_layered_stream_in_a_fade(link_kbps):
    news = Crossing("far", "news", "10.0.0.2", 5000, "previous", "next", 2, 4000, base_kbps=500)
    bases = {"10.0.0.3": 4000, "10.0.0.4": 2000, "10.0.0.5": 1}
    rates = rates_of(carrying(link_kbps, [news, *(film(to, to, base_kbps=kbps) for to, kbps in bases.items())]))
    assert 4000 * FRAMING + sure_of_together(rates) + rates[RESOLUTION] <= rates[ROOT]
    assert (rates[FILMS[0]] >= 4000 and rates[FILMS[1]] >= 2000) or link_kbps < 10_000


def test_a_passing_film_is_sure_of_its_whole_grant_on_a_full_link():
    rates = rates_of(carrying(20_000, [film("a", "10.0.0.3", 9500), film("b", "10.0.0.4", 9500)]))
    assert min(rates[FILMS[0]], rates[FILMS[1]]) >= 9500 * FRAMING


def films_classes(*films):
    """Those that a later relay gives to the flows of films that pass through it."""
    limits = Limits()
    limits.cross(films)
    return {flow: rule.film_number for flow, rule in limits.plan().rules.items() if rule.film_number}


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ({"protocol": "tcp", "source_port": 7480}, {"protocol": "tcp", "source_port": 7481}),
        ({"protocol": "tcp"}, {"protocol": "udp"}),
        ({"source": "10.9.0.1"}, {"source": "10.9.0.2"}),
        ({"destination": "10.0.0.0/24"}, {}),
    ],
)
def test_two_films_to_one_address_have_a_class_each_at_a_later_relay(first, second):
    assert len(set(films_classes(film("a", "10.0.0.3", **first), film("b", "10.0.0.3", **second)).values())) == 2


@pytest.mark.parametrize(("ladder_layers", "is_known"), [(4, False), (5, True)])
def test_a_later_relay_is_ready_for_a_fifth_layer_before_the_stream_is_raised_to_it(ladder_layers, is_known):
    limits = Limits()
    limits.cross([Crossing("far", "news", "10.0.0.2", 5000, "previous", "next", 4, 800, ladder_layers=ladder_layers)])
    assert any(rule.has_all_marks for rule in limits.plan().rules.values()) == is_known


def test_two_films_that_name_the_same_packets_share_a_class_with_the_sum_of_their_grants():
    films = [film(to, to, destination="10.0.0.0/24") for to in ("10.0.0.3", "10.0.0.4")]
    assert {str(flow.destination): number for flow, number in films_classes(*films).items()} == {
        "10.0.0.0/24": FILMS[0]
    }
    assert rates_of(carrying(20_000, films))[FILMS[0]] >= 2 * 5000


@pytest.mark.parametrize("destination", ["10.0.0.3/24", "::::"])
def test_a_film_with_an_invalid_destination_leaves_the_others_their_classes(destination):
    good = film("good", "10.0.0.4")
    assert films_classes(film("bad", "10.0.0.3", destination=destination), good) == films_classes(good)


def test_a_film_keeps_its_class_behind_source_nat():
    limits = Limits()
    limits.cross([film("a", "10.0.0.3", source="192.168.1.2")])
    assert [rule.translated_number for flow, rule in limits.plan().rules.items() if not flow.source] == [FILMS[0]]


def test_the_queues_of_many_passing_films_hold_half_a_second_of_the_link_together():
    films = [film(str(n), f"10.0.0.{n}", 250, 250) for n in range(16)]
    tree = tree_of(carrying(6000, films))
    assert sum(tree[each].leaf.bytes for each in FILMS[:16]) / 125 / 6000 <= LAYERED_QUEUE_S


@pytest.mark.parametrize("kbps", [500, 230, 200])
def test_a_slow_streams_queue_holds_ten_frames(kbps):
    shapers = {STREAMS.start: Shaper(kbps, layered=False)}
    assert tree_of(Pace(), shapers)[STREAMS.start].leaf.bytes == 10 * FRAME_BYTES


def test_a_player_that_rests_alone_in_its_pool_can_take_its_grant_back_at_once():
    classes, number = Classes(), STREAMS.start
    film = Shaper(6300, layered=False, borrows=Borrowing.FIRST, first_hop="farm")
    classes.change({number: film}, [number], Loans({number: Loan(ceiling_kbps=9000, expected_kbps=0)}))
    assert classes.tree[classes.tree[number].parent].ceiling_kbps >= film.kbps


@pytest.mark.parametrize(("mac", "source"), [(b"camera", "fd64::2/128"), (b"", "None")], ids=["on the LAN", "routed"])
def test_an_ipv6_senders_own_address_has_its_grant_from_any_mac_address(mac, source):
    limits, news = Limits(), Stream("news", "fd00::2", ((500, 50.0),), 0, port=5004, asked_from="fd64::2")
    limits.grant(news, Grant("news", (1, 1), State.ACTIVE, 500))
    limits.note_entrances({"fd64::2": "lan"}, {"fd64::2": mac})
    assert [str(flow.source) for flow, rule in limits.plan().rules.items() if rule.number and not flow.mac] == [source]


@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_whoever_gets_a_senders_old_address_does_not_get_its_grant(restarts, tmp_path):
    limits, old, new, path = Limits(), "10.64.1.2", "10.64.1.3", tmp_path / "macs"
    news = Stream("news", "10.0.0.2", ((500, 50.0),), 0, port=5004, asked_from=old, repeated_from=(new,))
    limits.grant(news, grant := Grant("news", (1, 1), State.ACTIVE, 500))
    for holder in b"camera", b"others", b"others", b"camera":
        for _ in range(restarts):
            asyncio.run(SavedMacs(path).save(limits.first_macs()))
            (limits := Limits(SavedMacs(path).macs)).grant(news, grant)
        limits.note_entrances({old: "lan", new: "lan"}, {old: holder, new: b"camera"})
        granted = {str(flow.source[0]) for flow, rule in limits.plan().rules.items() if rule.number}
        assert granted == ({old, new} if holder == b"camera" else {new})


def test_a_mac_address_that_was_saved_for_one_stream_says_nothing_of_a_later_one():
    limits, old, new = Limits(), "10.64.1.2", "10.64.1.3"
    talk = Stream("talk", "10.0.0.2", ((500, 50.0),), 0, port=5004, asked_from=old)
    limits.grant(talk, Grant("talk", (1, 1), State.ACTIVE, 500))
    limits.note_entrances({old: "lan"}, {old: b"laptop"})
    limits = Limits(limits.first_macs())
    news = Stream("news", "10.0.0.2", ((500, 50.0),), 0, port=5004, asked_from=old, repeated_from=(new,))
    limits.grant(news, Grant("news", (1, 1), State.ACTIVE, 500))
    limits.note_entrances({old: "lan", new: "lan"}, {old: b"camera", new: b"laptop"})
    assert {str(flow.source[0]) for flow, rule in limits.plan().rules.items() if rule.number} == {old, new}


@pytest.mark.parametrize("is_back", [False, True])
def test_a_senders_latest_address_keeps_its_grant_under_a_new_mac_address(is_back):
    limits, old, new = Limits(), "10.64.1.2", "10.64.1.3"
    first, *later = (new, old, new) if is_back else (old, new)
    news = Stream("news", "10.0.0.2", ((500, 50.0),), 0, port=5004, asked_from=first, repeated_from=tuple(later))
    limits.grant(news, Grant("news", (1, 1), State.ACTIVE, 500))
    for holder in b"camera", b"spare.":
        limits.note_entrances({old: "lan", new: "lan"}, {old: b"camera", new: holder})
    assert new in {str(flow.source[0]) for flow, rule in limits.plan().rules.items() if rule.number}
