"""Two examples with known optima, through real relays. Their capacity is 2 and their utility is ln(rate).

Here 95% of the capacity is 2 Mbps, and quality is proportional to rate, on a ladder whose layers are 8% apart.
"""

import math
from statistics import geometric_mean, mean

import pytest

from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import Result, Start, State, Stream
from airfare.protocol.zones.constants import UNUSED_PRICE_S
from airfare_lab.record import Prices
from airfare_lab.scenario import Control, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, kept_promises, link, mesh, start, wait

LADDERS = {"ln": tuple((kbps := round(90 * 1.08**n), kbps / 10) for n in range(MAX_LAYERS))}


def settle(links, flows):
    """Returns the flows' rates in Mbps, and each group's price for a Mbps as its guards hold it."""
    starts = (start(0, flow, flow, "ln") for flow in flows)
    links = [link(ends, 2 / 0.95) for ends in links]
    simulation, _ = kept_promises(mesh(links, *starts, ladders=LADDERS, duration_s=90))
    prices = {}
    for relay in simulation.hosts:
        for guarded in simulation.relay(relay).status().links:
            for group in guarded.groups:
                name = frozenset("".join(sorted(ends)) for ends in group.links)
                prices.setdefault(name, []).append(group.price * 0.95 / 2)
    return [simulation.grant(flow).kbps / 1000 for flow in flows], {name: mean(each) for name, each in prices.items()}


def assert_near(rates, optimum, layers=3.2):
    """Whole layers pack in several ways, so each rate may be some `layers` off; together, only a quarter of a layer."""
    assert rates == pytest.approx(optimum, rel=0.08 * layers)
    assert geometric_mean(rates) == pytest.approx(geometric_mean(optimum), rel=0.02)


def test_three_groups_of_which_one_is_priced():
    rates, prices = settle(["12", "23", "34", "45", "36", "67"], ["15", "73", "61", "54"])
    assert_near(rates, [1 / 6, 1 / 2, 1 / 4, 1 / 2])
    assert sum(math.log(rate / 0.09) for rate in rates) == pytest.approx(5.005, abs=0.01)  # that of whole layers
    expected = {frozenset(["23", "34", "36", other]): price for other, price in [("12", 0), ("45", 2), ("67", 0)]}
    assert prices == pytest.approx(expected, abs=0.2)


def test_a_chain_of_four_links_with_a_flow_on_each_and_one_on_all():
    rates, prices = settle(["12", "23", "34", "45"], ["15", "12", "23", "34", "45"])
    assert_near(rates, [2 / 15, 0.8, 0.4, 0.4, 0.8])
    assert sum(math.log(rate / 0.09) for rate in rates) == pytest.approx(7.7004, abs=0.01)  # that of whole layers
    expected = {frozenset(["12", "23", "34"]): 1.25, frozenset(["23", "34", "45"]): 1.25}
    assert prices == pytest.approx(expected, abs=0.2)


@pytest.mark.parametrize("weight", [1e-5, 1e-3, 1, 1e6])
def test_only_the_ratios_of_weights_matter(weight):
    starts = start(0, "ac", "heavy", "news", weight=weight), start(0, "ac", "light", "news", weight=weight / 8)
    simulation, _ = kept_promises(mesh([link("ab", 11), link("bc", 11)], *starts))
    assert (simulation.grant("heavy").kbps, simulation.grant("light").kbps) == (4000, 1000)


def test_a_vanishingly_thin_stream_may_be_left_alone_in_a_priced_group():
    starts = (start(0, "ab", name, "news") for name in "st")
    simulation = Simulation(mesh([link("ab", 2)], *starts, Stop(10, "s"), Stop(10, "t")))
    simulation.run_until(5)
    assert ask(simulation, "a", Start(Stream("thin", "b", ((5e-324, 1.0), (1e-323, 2.0)), 0))).result is Result.OK
    simulation.finish()


def test_a_price_lies_dormant_while_all_its_streams_are_stalled():
    starts = [start(0, "ac", f"s{n}", "news") for n in range(6)]
    faults = Crash(25, "a"), Restart(29, "a", "empty")
    simulation = Simulation(mesh([link("ab", channel=2), link("bc", 8)], *starts, *faults))
    simulation.run_until(25)
    before = simulation.relay("b").price_total
    simulation.run_until(31)
    assert simulation.relay("b").price_total > before / 2


def price_in_force(simulation, relay):
    return max(group.price for guarded in simulation.relay(relay).status().links for group in guarded.groups)


@pytest.mark.parametrize("late_s", [3, 12, 60])
@pytest.mark.parametrize(
    ("links", "routes", "late", "guard"),
    [
        pytest.param([link("ab", 6)], ["ab"] * 3, "b", "a", id="its neighbour"),
        pytest.param([link("ab", 6), link("bc", 6)], ["ac"] * 3, "c", "a", id="a relay further on"),
        pytest.param([link("ab", channel=2), link("bc", 6)], ["ac"] * 3, "a", "b", id="the home"),
        pytest.param([link("ab", 6), link("ac")], ["ab"] * 3 + ["ac"], "b", "a", id="one neighbour of two"),
    ],
)
def test_a_relay_resumes_from_its_saved_prices_however_late_another_boots(links, routes, late, guard, late_s):
    starts = [start(0, ends, f"s{n}", "news") for n, ends in enumerate(routes)]
    relays = sorted({end for each in links for end in (each.a, each.b)})
    power_cut = [each for r in relays for each in (Crash(40, r), Restart(41 + late_s * (r == late), r))]
    simulation = Simulation(mesh(links, *starts, *power_cut, duration_s=120))
    simulation.run_until(39.9)
    before = price_in_force(simulation, guard)
    simulation.run_until(41 + late_s)
    while simulation.grant("s0").state is not State.ACTIVE and simulation.now < 120:
        wait(simulation, 0.05)
    assert price_in_force(simulation, guard) > before / 2 > 0


def test_a_relay_resumes_from_its_saved_price_although_a_bystander_has_kept_its_group_alive():
    links = [link("gr", 12), link("rv", 12), link("go", 100), link("gx", channel=6)]
    starts = [start(2, "go", "bystander"), *(start(2, "gv", f"s{n}", "news") for n in range(8))]
    _, lines = kept_promises(mesh(links, *starts, Crash(45, "r"), Restart(75, "r"), duration_s=90))
    prices = [line for line in lines if isinstance(line, Prices) and line.relay == "r"]
    before = [line.total for line in prices if line.t < 45][-1]
    assert min(line.total for line in prices if line.t > 75) > 0.7 * before > 0


def test_saved_prices_outlast_a_second_power_cut_that_comes_before_they_are_used():
    starts = (start(0, "ab", f"s{n}", "news") for n in range(3))
    faults = Crash(30, "a"), Crash(30, "b"), Restart(31, "a"), Crash(60, "a"), Restart(61, "a")
    simulation, lines = kept_promises(mesh([link("ab", 6)], *starts, *faults, duration_s=80))
    before = next(line.total for line in lines if isinstance(line, Prices) and line.relay == "a" and line.t > 28)
    assert simulation.relay("a").price_total > before / 2 > 0


def test_a_small_price_is_saved_beside_a_large_one():
    starts = [start(0, "ab", f"s{n}", "news", weight=100) for n in range(3)]
    starts += [start(40, "ac", f"t{n}", "news") for n in range(3)]
    links = [link("ab", 6, channel=1), link("ac", 6, channel=2)]
    _, lines = kept_promises(mesh(links, *starts, Crash(100, "a"), Restart(101, "a"), duration_s=110))
    loaded = next(line for line in lines if isinstance(line, Prices) and line.relay == "a" and line.t > 100)
    assert loaded.channels.keys() == {1, 2}


def stopped_while_b_is_down(*events):
    starts = [start(0, "ac", f"s{n}", "news") for n in range(4)]
    stops = [Stop(32, f"s{n}") for n in range(4)]
    links = link("ab", 10), link("bc", 10), link("ad"), link("ae")
    simulation = Simulation(mesh(links, *starts, Crash(30, "b"), *stops, Restart(38, "b"), *events, duration_s=4000))
    simulation.run_until(40)
    assert simulation.relay("b").price_total > 0
    return simulation


def test_a_saved_price_that_no_stream_comes_back_to_is_forgotten_on_the_disk_too():
    simulation = stopped_while_b_is_down(Crash(UNUSED_PRICE_S + 60, "b"), Restart(UNUSED_PRICE_S + 61, "b"))
    for t in UNUSED_PRICE_S + 45, UNUSED_PRICE_S + 62:
        simulation.run_until(t)
        assert simulation.relay("b").price_total == 0


def test_a_saved_price_is_forgotten_although_a_neighbour_is_gone_for_good():
    simulation = stopped_while_b_is_down(Crash(35, "c"))
    simulation.run_until(3700)
    assert simulation.relay("b").price_total == 0


@pytest.mark.parametrize("late", "ac", ids=["the home, on another channel", "the receiver"])
def test_saved_prices_do_not_expire_while_a_neighbour_has_yet_to_boot(late):
    starts = [start(0, "ac", f"s{n}", "news") for n in range(3)]
    back_at = 2 * UNUSED_PRICE_S
    power_cut = [each for r in "abc" for each in (Crash(40, r), Restart(back_at if r == late else 41, r))]
    simulation = Simulation(mesh([link("ab", channel=2), link("bc", 6)], *starts, *power_cut, duration_s=back_at + 60))
    simulation.run_until(39.9)
    before = price_in_force(simulation, "b")
    simulation.run_until(back_at)
    while simulation.grant("s0").state is not State.ACTIVE and simulation.now < back_at + 50:
        wait(simulation, 0.05)
    assert price_in_force(simulation, "b") > before / 2 > 0


@pytest.mark.slow
def test_a_saved_price_does_not_expire_while_its_streams_wait_for_a_relay_further_on():
    starts = [start(0, "ac", f"s{n}", "news") for n in range(3)]
    back_at = UNUSED_PRICE_S + 100
    power_cut = [each for r in "abc" for each in (Crash(40, r), Restart(back_at if r == "c" else 41, r))]
    simulation = Simulation(mesh([link("ab", 6), link("bc", channel=2)], *starts, *power_cut, duration_s=back_at + 60))
    simulation.run_until(39.9)
    before = price_in_force(simulation, "a")
    simulation.run_until(back_at)
    assert simulation.relay("a").price_total > before / 2
    while simulation.grant("s0").state is not State.ACTIVE and simulation.now < back_at + 50:
        wait(simulation, 0.05)
    assert price_in_force(simulation, "a") > before / 2 > 0


@pytest.mark.slow
def test_a_restarted_relay_resumes_a_cheap_link_and_a_dear_one_each_at_its_own_price():
    """The link to e is dear because it is in earshot of the crowded link from m to t."""
    links = (
        link("he", 60),
        link("hw", 20),
        link("em", 100),
        link("mt", 20),
        link("hx", channel=6),
        link("hy", channel=11),
    )
    routes = ["he", *["hw"] * 6, *["mt"] * 28]
    starts = [start(1 + n / 10, ends, f"s{n}", "news") for n, ends in enumerate(routes)]
    scenario = mesh(links, *starts, Crash(45, "h"), Restart(47, "h"), control=Control(20, 0), duration_s=60)
    simulation = Simulation(scenario)

    def prices():
        return {each.to: each.price for each in simulation.relay("h").status().links if each.reserved_kbps}

    simulation.run_until(44.9)
    before = prices()
    simulation.run_until(47.1)
    while len(prices()) < 2:
        wait(simulation, 0.1)
    wait(simulation, 1.5)
    assert before["e"] > 3 * before["w"] > 0
    assert prices() == pytest.approx(before, rel=0.3)
