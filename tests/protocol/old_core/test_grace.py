"""A slight overload may pass by itself, but only for as long as the furthest sender can still be cut in time."""

from itertools import pairwise

import pytest

from airfare.protocol.constants import HOP_S, SLOW_DOWN_S, SURVEY_S
from airfare.protocol.linkstate.demand import BusyLink, Competitor
from airfare.protocol.linkstate.grace import Grace, Moment, NewsHops
from airfare.protocol.wire import Capacity, Terms, link_of
from airfare_lab.audit import audit, check
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import kept_promises, link, mesh, start

FULL_MBPS = 4.25  # on which the top layer makes a load of 0.94


def path_to_a_fall(relays, *falls, **more):
    """Only the last link is tight, and each has a channel of its own."""
    hops = list(pairwise(relays))
    links = [link(ends, channel=n) for n, ends in enumerate(hops[:-1], 2)]
    links.append(link(hops[-1], ((0, FULL_MBPS), *falls)))
    return mesh(links, start(0, (relays[0], relays[-1]), ladder="news"), **{"duration_s": 36} | more)


def longest_spell_s(scenario):
    _, lines = kept_promises(scenario)
    return audit(scenario, lines, cores=1).figures.spell_max_s


FINE = {"news": tuple((100 * n, 20 + n) for n in range(9, 41))}


def assert_a_group_is_under_95_percent_within_2_s_while_its_capacity_slides():
    """Five hops. Capacity falls by a fifth each second for 5 s, and the base layer fits throughout."""
    falls = [(30.01 + n / 5, 4.25 * 0.9 ** (0.4 * (n + 1))) for n in range(25)]
    assert longest_spell_s(path_to_a_fall("abcdef", *falls, ladders=FINE, duration_s=38)) <= 2


def test_the_margin_alone_outruns_a_steady_slide(monkeypatch):
    """Taking the stream to its base layer would hide a margin that is missing."""
    monkeypatch.setattr(Grace, "last_cuts", ())
    assert_a_group_is_under_95_percent_within_2_s_while_its_capacity_slides()


def test_the_audit_finds_an_overload_that_a_slide_prolongs(monkeypatch):
    monkeypatch.setattr("airfare.protocol.kernel.cuts.SLIDE_MARGIN", 0)
    monkeypatch.setattr(Grace, "last_cuts", ())
    falls = [(30.01 + n / 5, 4.25 * 0.9 ** (0.4 * (n + 1))) for n in range(25)]
    scenario = path_to_a_fall("abcdef", *falls, ladders=FINE, duration_s=38)
    assert "without a break" in check(scenario, Simulation(scenario).finish())["overload"][0].what


def overloads(*steps):
    """As a link's guard sees them, at each step of a time, a capacity and the kbps that are kept.

    The furthest home is five hops away, and news of another link of the group takes three.
    """
    link, competitor, overload = (
        BusyLink(link_of(1, 2), 1100),
        Competitor(Terms("a", "s", "b", None, 0, 0, (1,), ())),
        None,
    )
    link.competitors[competitor], competitor.want = 5, 2
    links = [link, BusyLink(link_of(3, 4), 1000)]
    for now, kbps, kept in steps:
        if kbps != link.capacity:
            link.store_capacity(Capacity(link.id, kbps), now)
        link.totals.kept = kept
        overload = Grace(Moment(now), links, NewsHops(links, {}, 1), overload).overload
        yield overload


def test_an_overload_that_seems_to_have_passed_is_over_only_once_all_news_of_that_time_has_come():
    first, seeming, known = overloads((10, 1000, 960), (10.2, 1100, 960), (10.9, 1100, 960))
    assert (seeming.began_at, seeming.cuts, known) == (first.began_at, 0, None)


def test_an_overload_that_is_cut_is_over_only_once_it_is_known_to_have_fitted_when_the_furthest_sender_heard():
    _, _, unheard, heard = overloads((10, 1000, 960), (10.1, 1000, 900), (11.6, 1000, 900), (11.7, 1000, 900))
    assert (unheard.cuts, heard) == (1, None)


def test_a_new_layer_may_wait_for_rivals_to_hear_of_it_only_while_they_could_still_cut_in_time():
    link, competitor = (
        BusyLink(link_of(1, 2), 1000, past=[(10, 1100)]),
        Competitor(Terms("a", "s", "b", None, 0, 0, (1,), ())),
    )
    link.competitors[competitor], competitor.want, link.totals.kept = 2, 2, 960
    news = NewsHops([link], {}, 1)
    fell_at, to_the_sender_s = 10 - SURVEY_S - 3 * HOP_S, 2 * HOP_S + SLOW_DOWN_S
    assert Grace(Moment(10), [link], news, None).last_time_to_cut == pytest.approx(fell_at + 2 - to_the_sender_s)
    assert Grace(Moment(10, back_at=9.9), [link], news, None).last_time_to_cut == 10
