"""How long a start waits beside a relay that is dead or unheard.

Links aA and bB carry 1 Mbps each, and conflict because a hears b. A stream of 300 kbps runs on bB. With a way round, w
joins a to B on other channels. The fault begins at 15 s.
"""

import pytest

from airfare_lab.scenario import Control, Crash, Hearing, Partition, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, replies, start
from tests.protocol.silence.rivals import BOTH_WAYS, SIZES, WAY_ROUND, WRONG, play

NO_JITTER = Control(150, 0)  # so that a datagram that is lost changes no other's delay
AFTER = pytest.mark.parametrize("after_s", [1, 5, 20])


def answer(at, kbps, *faults, links, lost=(), rival="bB", ours="aA", duration_s=45):
    """Returns the broken promises, the result of a start, and how long that took."""
    events = start(0, rival, "rival", "300"), *faults, start(at, ours, "ours", kbps)
    broken, lines = play(["ab"], lost, (15, 90), *events, mbps=1, links=("aA", "bB", *links), duration_s=duration_s)
    reply = next(reply for reply in replies(lines) if reply.t > at)
    return set(broken), reply.result, reply.t - at


@AFTER
@pytest.mark.parametrize("kbps", ["100", "600"])
def test_a_start_beside_a_dead_relay_whose_partner_can_be_reached_is_admitted_within_5_s(kbps, after_s):
    broken, result, took_s = answer(15 + after_s, kbps, Crash(15, "b"), links=WAY_ROUND)
    assert (broken, result) == (set(), "ok")
    assert took_s < 5


@AFTER
@pytest.mark.parametrize(("kbps", "expected"), [("100", "ok"), ("600", "ok"), ("800", "refused")])
def test_a_start_beside_an_unheard_relay_with_a_way_round_has_the_right_answer_within_5_s(kbps, expected, after_s):
    broken, result, took_s = answer(15 + after_s, kbps, links=WAY_ROUND, lost=BOTH_WAYS)
    assert (broken, result) == (set(), expected)
    assert took_s < 5


@AFTER
@pytest.mark.parametrize("kbps", ["100", "600"])
def test_a_start_beside_a_dead_relay_with_no_way_round_is_admitted_within_27_s(kbps, after_s):
    broken, result, took_s = answer(15 + after_s, kbps, Crash(15, "b"), links=(), duration_s=85)
    assert (broken - {"answer"}, result) == (set(), "ok")
    assert took_s < 27


@pytest.mark.parametrize("kbps", ["100", "600", "800"])
@pytest.mark.parametrize(("off", "limit_s"), [("", 5), ("h", 14), ("b", 14)], ids=["none", "the rival's home", "b"])
def test_a_start_after_a_power_cut_waits_at_most_for_the_seats_of_a_relay_that_stays_off(off, limit_s, kbps):
    links = link("hb", channel=4), *WAY_ROUND, link("hv", channel=5), link("av", channel=6, cost=9)
    links += (link("Aw", channel=7, cost=99),)
    cut = *(Crash(15, each) for each in "aAbBhvw"), *(Restart(18, each) for each in "aAbBhvw" if each != off)
    broken, _, took_s = answer(19, kbps, *cut, links=links, rival="hB", ours="wA")
    assert not broken & WRONG
    assert took_s < limit_s


def datagrams_to_our_link(*events):
    """Returns every datagram that a and A receive, with its time."""
    hears = (Hearing("a", "b", 1),)
    scenario = mesh(
        [link("aA", 1), link("bB", 1)], *events, hears=hears, ladders=SIZES, control=NO_JITTER, duration_s=90
    )
    simulation, received = Simulation(scenario), []
    for host in simulation.hosts["a"], simulation.hosts["A"]:

        def receive(datagram, lazy=False, host=host, receive=host.receive):
            received.append((host.name, host.t, datagram))
            receive(datagram, lazy)

        host.receive = receive
    simulation.finish()
    return received


def test_with_no_way_round_a_link_gets_the_same_datagrams_whether_its_rival_is_dead_or_cut_off():
    """So any wait that ends in the one case ends in the other. This is the premise of the proof in docs/protocol.md."""
    starts = start(0, "bB", "rival", "800"), start(20, "aA", "ours", "300")
    beside_the_dead = datagrams_to_our_link(*starts, Crash(15, "b"))
    assert beside_the_dead
    assert beside_the_dead == datagrams_to_our_link(*starts, Partition(15, ("b", "B")))
