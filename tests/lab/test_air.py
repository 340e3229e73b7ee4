import math

from airfare.radio.routes import address_behind
from airfare.radio.script import Surveyor
from airfare_lab.air import scripts
from airfare_lab.scenario import Crash, Heal, Hearing, Link, Partition, Restart, Scenario, Site


def triangle(*events, mbps=((0, 40),), hears=(), reroute_s=None):
    """The way from a to c is through b. Relay d has no links."""
    links = Link("a", "b", 1, 1, mbps), Link("b", "c", 1, 1, ((0, 40),)), Link("a", "c", 6, 5, ((0, 10),))
    sites = tuple(map(Site, "abcd"))
    return scripts(Scenario(duration_s=20, reroute_s=reroute_s, relays=sites, links=links, hears=hears, events=events))


def readings(script, look):
    surveyor, t, seen = Surveyor(script), -5.0, []
    while t < math.inf:
        if survey := surveyor.read(t):
            seen.append((t, look(survey, surveyor)))
        t = surveyor.due
    return seen


def test_capacity_is_read_at_tenths_of_a_second_and_reported_only_when_it_has_changed():
    script = triangle(mbps=((0, 40), (0.3, 30), (1.01, 20), (1.02, 10), (2.01, 5), (2.02, 10)))["a"]
    assert readings(script, lambda survey, _: survey.links["b"].kbps) == [(-5, 40_000), (0.3, 30_000), (1.1, 10_000)]


def test_a_link_that_is_down_is_not_heard_and_carries_no_datagram():
    script = triangle(mbps=((0, 40), (1, 0), (2, 40)))["a"]
    assert readings(script, lambda survey, _: ("b", 1) in survey.hears) == [(-5, True), (1, False), (2, True)]
    assert [script.reaches("b", t) for t in (0.99, 1, 2)] == [True, False, True]


def test_hearing_follows_its_spans_and_one_that_reaches_the_end_never_ends():
    script = triangle(hears=(Hearing("d", "a", 1, ((0, 3), (2, 4), (10, 20))),))["d"]
    assert readings(script, lambda survey, _: survey.hears) == [(-5, {("a", 1)}), (4, set()), (10, {("a", 1)})]


def test_crashes_and_partitions_do_not_show_but_heals_do():
    script = triangle(Crash(1, "b"), Partition(2, ("a",)), Partition(3, ("a", "c")), Heal(4))["a"]
    assert readings(script, lambda survey, _: survey.healed) == [(-5, set()), (3, {"c"}), (4, {"b"})]
    assert [script.reaches("c", t) for t in (1, 2, 3)] == [True, False, True]


def test_a_relay_that_comes_into_range_beyond_a_partition_is_heard_only_from_the_heal():
    script = triangle(Partition(2, ("a",)), Heal(6), hears=(Hearing("d", "a", 1, ((0, 3), (4, 20))),))["d"]
    assert readings(script, lambda survey, _: survey.hears) == [(-5, {("a", 1)}), (3, set()), (6, {("a", 1)})]


def test_routes_follow_faults_after_the_delay_or_never():
    faults = Crash(1, "b"), Restart(6, "b"), Partition(11, ("a",))

    def to_c(reroute_s):
        return readings(triangle(*faults, reroute_s=reroute_s)["a"], lambda _, surveyor: surveyor.next_hop("c"))

    assert to_c(2) == [(-5, "b"), (3, "c"), (8, "b"), (13, None)]
    assert to_c(None) == [(-5, "b")]


def test_a_relay_is_its_own_next_hop_and_has_none_to_a_stranger():
    surveyor = Surveyor(triangle()["a"])
    assert [surveyor.next_hop(to) for to in ("a", "d", "nobody")] == ["a", None, None]


def test_the_household_behind_a_relay_is_reached_through_it():
    air = triangle()
    assert [Surveyor(air[relay]).next_hop(address_behind("c")) for relay in "abc"] == ["b", "c", "c"]


def test_each_end_of_a_lopsided_link_measures_the_direction_in_which_it_transmits():
    air = scripts(
        Scenario(duration_s=9, relays=(Site("a"), Site("b")), links=(Link("a", "b", 1, 1, ((0, 40),), 0.25),))
    )
    assert Surveyor(air["a"]).read(0).links["b"].kbps == 40_000
    assert Surveyor(air["b"]).read(0).links["a"].kbps == 10_000


def test_amended_air_shows_at_the_next_reading():
    surveyor = Surveyor(triangle()["a"])
    surveyor.read(0)
    surveyor.follow(triangle(mbps=((0, 40), (1, 16)))["a"])
    assert surveyor.due <= 1
    assert surveyor.read(1).links["b"].kbps == 16_000
