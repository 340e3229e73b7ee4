"""The prices that relays pass to gates, in a fluid model whose hops take 150 ms."""

import math
from ipaddress import ip_address
from statistics import fmean

import pytest

from airfare.gate.capacity import Sample
from airfare.gate.nodes import Hop
from airfare.gate.quotes import LEFTOVER_S, Quotes
from airfare.gate.tree import Tree
from airfare.model.households import ListedHousehold
from airfare.model.quotes import Quote
from airfare.radio.pricing.group import LEAST_AIRTIME
from tests.gate.fluid import Counters
from tests.gate.fluid_air import CURVES, FITS, TICK_S, Home, Row, valley

LINK_KBPS = 40_000


def loads(ticks):
    return [tick.load for tick in ticks]


def mean_kbps(row, seconds=10):
    samples = [[home.rates[0] for home in row.homes] for _ in range(seconds) if row.run(1)]
    return [fmean(each) for each in zip(*samples, strict=True)]


@pytest.mark.slow
@pytest.mark.parametrize("loss", [0, 0.2])
def test_250_households_behind_three_gates_and_seven_hops_settle_and_follow_a_fade_within_2_s(loss):
    row = valley()
    row.loss = loss
    row.run(25)
    calm = loads(row.run(25))
    assert max(calm) < 1.1 * FITS and fmean(calm) > 0.85 * FITS

    def kbps_over(link):
        return sum(home.rates[0] for home in row.homes if link in home.hops)

    before = kbps_over(busiest := max(row.links, key=kbps_over))
    row.links[busiest] = row.links[busiest[::-1]] = 0.4 * row.links[busiest]
    row.run(2)
    assert kbps_over(busiest) < 0.85 * before
    faded = loads(row.run(25))
    assert max(faded) < 1.1 * FITS and fmean(faded) > 0.8 * FITS


@pytest.mark.slow
def test_a_fade_of_every_link_at_once_is_followed_within_2_s():
    row = valley()
    row.run(40)
    row.links = {link: 0.4 * kbps for link, kbps in row.links.items()}
    assert max(loads(row.run(2))) > 1.5 * FITS
    assert max(loads(row.run(20))) < 1.1 * FITS


def test_downloads_from_two_gates_share_one_channel_by_their_weights():
    row = Row(4, LINK_KBPS, [Home(0, 0, 1, is_download=True, weight=3), Home(1, 3, 2, is_download=True)])
    row.run(40)
    heavy, light = mean_kbps(row)
    assert heavy / light == pytest.approx(3, rel=0.15)


def test_a_download_over_twice_the_hops_gets_the_same_airtime():
    row = Row(3, LINK_KBPS, [Home(n, 0, 1 + n % 2, is_download=True) for n in range(4)])
    row.run(50)
    near, far, *_ = mean_kbps(row)
    assert near / far == pytest.approx(2, rel=0.1)


def test_films_get_more_than_downloads_and_a_distant_one_more_than_half_as_much_as_a_near_one():
    row = Row(3, LINK_KBPS, [Home(n, 0, 1 + n % 2, is_download=n < 2) for n in range(8)])
    row.run(50)
    near, far, near_film, far_film, *_ = mean_kbps(row)
    assert near_film > 2 * near and far_film > 2 * far and near_film > far_film > 0.55 * near_film


def test_uploads_are_held_to_the_air_that_they_cross_before_the_gate():
    row = Row(4, LINK_KBPS, [Home(n, 0, 3, is_download=False, uploads=True) for n in range(4)])
    row.run(30)
    assert 0.8 * FITS < fmean(loads(row.run(20))) < 1.02 * FITS


def test_households_give_way_to_a_stream_and_take_back_what_it_leaves():
    row = Row(3, LINK_KBPS, [Home(n, 0, 1, is_download=True) for n in range(4)])
    row.run(30)
    row.streams_kbps[2, 1] = 0.5 * LINK_KBPS
    row.run(6)
    assert sum(mean_kbps(row)) < 1.1 * (FITS - 0.5) * LINK_KBPS
    row.streams_kbps.clear()
    row.run(8)
    assert sum(mean_kbps(row)) > 0.8 * FITS * LINK_KBPS


def test_households_do_not_hand_the_air_to_traffic_that_pays_no_price():
    row = Row(3, LINK_KBPS, [Home(n, 0, 1, is_download=True) for n in range(4)])
    row.run(40)
    row.unpriced_kbps[2, 1] = LINK_KBPS
    row.run(30)
    assert sum(mean_kbps(row)) > 0.7 * FITS * LINK_KBPS


def test_a_download_among_many_films_keeps_a_sixth_of_an_equal_share():
    row = Row(2, LINK_KBPS, [Home(n, 0, 1, is_download=n == 0) for n in range(30)])
    row.run(40)
    assert mean_kbps(row)[0] > FITS * LINK_KBPS / 30 / 6


def test_households_keep_some_air_beside_a_stream_that_is_granted_all_of_it():
    row = Row(3, LINK_KBPS, [Home(n, 0, 1, is_download=True) for n in range(4)])
    row.streams_kbps[2, 1] = LINK_KBPS
    row.run(60)
    assert sum(mean_kbps(row)) > 0.9 * LEAST_AIRTIME * LINK_KBPS


@pytest.mark.parametrize("dead", [0, 1])
def test_the_prices_of_a_dead_relay_hold_nobody_after_4_s(dead):
    row = Row(4, LINK_KBPS, [Home(0, 0, 3, is_download=True)])
    row.links[0, 1] = 100 * LINK_KBPS
    row.run(20)
    assert row.homes[0].share.most_kbps < LINK_KBPS
    row.dead.add(dead)
    row.run(4)
    assert row.homes[0].share.most_kbps == math.inf


@pytest.mark.parametrize("part", [0.1, 0.25])
def test_a_fade_that_is_too_deep_for_the_price_is_left_to_the_gates_probes_until_it_ends(part):
    """The links' figures stay as they were, and the senders keep a queue standing."""
    row = Row(2, LINK_KBPS, [home := Home(0, 0, 1, is_download=True)])
    _, quotes = row.gates[0]
    row.run(20)
    assert quotes.is_priced(key := (f"{home.address}/32",))
    row.fits, row.sends_at_most_kbps = part, 1.5 * part * LINK_KBPS
    row.run(6)
    assert not quotes.is_priced(key)
    row.fits, row.sends_at_most_kbps = FITS, math.inf
    row.run(40)
    assert quotes.is_priced(key)


def test_relays_fall_silent_once_no_gate_asks():
    row = Row(4, LINK_KBPS, [Home(0, 0, 3, is_download=True)])
    row.run(10)
    row.gates.clear()
    row.homes.clear()
    row.run(400 * TICK_S)
    assert not any(each.is_awake for each in row.exchanges)


@pytest.mark.parametrize("downloads", [1, 4])
def test_the_air_stays_in_use_while_new_downloads_come_down_to_their_ceilings(downloads):
    row = Row(3, LINK_KBPS, [Home(n, 0, 2, is_download=True) for n in range(downloads)], hop_s=0.05)
    row.run(8)
    assert fmean(loads(row.run(12))) > 0.85 * FITS


def learned_link(homes):
    """A gate has learned a low capacity for a link whose households all have whole quotes."""
    tree = Tree(CURVES, Counters())
    quotes, addresses = Quotes(tree), [ip_address("10.64.0.1") + n for n in range(homes)]
    households = [tree.place(ListedHousehold("", (f"{each}/32",)), each, [Hop("shared")]) for each in addresses]
    tree.busy.update(households)
    quotes.hear(0, households, [Quote(is_whole=True)] * homes)
    capacity = tree.tops["shared"].capacities[0]
    capacity.kbps = capacity.limit_kbps = 3000
    return quotes, households, capacity


def test_a_link_keeps_its_learned_capacity_until_the_relays_of_all_its_busy_households_have_gone():
    quotes, (first, second), capacity = learned_link(2)
    quotes.hear(1, [first, second], [Quote(), Quote(is_whole=True)])
    assert capacity.kbps == 3000
    quotes.hear(1.2, [first, second], [Quote(), Quote()])
    assert capacity.kbps == math.inf


@pytest.mark.parametrize(("began_at", "is_learned"), [(1, False), (1 + LEFTOVER_S, True)])
def test_nothing_is_learned_from_the_pace_that_a_dead_relay_leaves_behind(began_at, is_learned):
    quotes, households, capacity = learned_link(1)
    quotes.hear(1, households, [Quote()])
    for n in range(10):
        at, delay_s = began_at + 0.05 * n, 0.02 * n
        capacity.note(at + delay_s, Sample(delay_s, at, at + delay_s, 200 * n, 200 * n))
    assert (capacity.kbps < math.inf) is is_learned
