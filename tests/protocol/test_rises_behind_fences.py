"""On radio links, streams speed up only as fast as the fences around them can make room."""

from collections import deque
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from airfare.protocol.ports import FENCES_MOVE_S
from airfare.protocol.relay import Relay
from airfare_lab.audit import check
from airfare_lab.scenario import Cap, Control, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Habits, Hazards
from tests.protocol.meshes import chain, kept_promises, link, mesh, rates, replies, start, wait

STEP_SHARE, LINK_KBPS = 0.1, 100_000
SMALL = {"small": ((1000, 50.0), (2000, 70.0), (3000, 80.0))}


@pytest.fixture(autouse=True)
def fences_on_channel_1(monkeypatch):
    def survey(relay, now, survey, plain=Relay.survey):
        fenced = {name: replace(it, step_share=STEP_SHARE) for name, it in survey.links.items() if it.channel == 1}
        plain(relay, now, replace(survey, links=survey.links | fenced))

    monkeypatch.setattr(Relay, "survey", survey)


def village(*events):
    """Three homes reach one radio link by cables."""
    cables = [link(f"{home}x", 1000, channel=n) for n, home in enumerate("abc", 2)]
    return mesh([*cables, link("xy", LINK_KBPS / 1000)], *events, ladders=SMALL, control=Control(5, 1), duration_s=25)


def unfenced_kbps(scenario):
    """Returns the most that senders ever had beyond what the radio had reserved when its fences last moved."""
    simulation, reserved, worst = Simulation(scenario), [0.0] * 19, 0.0
    while simulation.now < scenario.duration_s - 1:
        wait(simulation, FENCES_MOVE_S / 20)
        relays = {name: host.relay for name, host in simulation.hosts.items()}
        reserved.append(sum(use.reserved_kbps for use in relays["x"].uses().values()))
        sent = sum(each.grant.kbps for home in "abc" for each in relays[home].sessions(partial=True))
        worst = max(worst, sent - reserved[-20])
    assert sent == 24 * 3000
    return worst


def test_many_small_starts_from_several_homes_take_no_more_than_one_step_at_once():
    scenario = village(*(start(5, f"{'abc'[n % 3]}y", f"s{n}", "small") for n in range(24)))
    assert 0 < unfenced_kbps(scenario) <= STEP_SHARE * LINK_KBPS
    kept_promises(scenario)


def test_many_small_raises_take_no_more_than_one_step_at_once():
    starts = [start(2 + n / 2, f"{'abc'[n % 3]}y", f"s{n}", "small") for n in range(24)]
    caps = [Cap(t, f"s{n}", kbps) for t, kbps in ((16, 1000), (20, None)) for n in range(24)]
    assert unfenced_kbps(village(*starts, *caps)) <= STEP_SHARE * LINK_KBPS


def test_a_lone_small_start_does_not_wait_for_the_fences():
    _, lines = kept_promises(village(start(5, "ay", ladder="small")))
    assert replies(lines)[0].t < 5.5
    assert next(rate.t for rate in rates(lines, "s") if rate.kbps == 3000) < 5.9


def test_a_start_and_a_raise_beside_other_streams_have_all_their_layers_at_once():
    others = [start(1 + n / 2, "by", f"other{n}", "small") for n in range(12)]
    _, lines = kept_promises(village(*others, start(8, "ay", ladder="small"), Cap(12, "s", 1000), Cap(15, "s", None)))
    first, *_, last = rates(lines, "s")
    assert (first.kbps, last.kbps) == (3000, 3000)
    assert first.t < 8.5 and 15 < last.t < 15.5


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_starts_stops_and_fades_on_rival_links_never_take_more_than_one_step_at_once(seed):
    rng, events = Random(seed), []
    for n in range(90):
        t = rng.choice([1, 6, 11, 16]) + rng.expovariate(1)
        events += start(t, rng.choice(["ad", "da", "bd", "ab", "cd"]), f"s{n}", "small"), Stop(t + 8, f"s{n}")
    fades = tuple((t, rng.choice([40, 70, 100])) for t in range(0, 40, 3))
    links = *chain("abc", 100), link("cd", fades)
    simulation = Simulation(mesh(links, *events, ladders=SMALL, control=Control(5, 1), duration_s=40, seed=seed))
    reserved, worst = deque([{}], maxlen=20), 0.0
    while simulation.now < 30:
        wait(simulation, FENCES_MOVE_S / 20)
        relays = {name: simulation.relay(name) for name in "abcd"}
        reserved.append({a + b: use.reserved_kbps for a in relays for b, use in relays[a].uses().items()})
        grants = [each.grant for relay in relays.values() for each in relay.sessions(partial=True)]
        sent = [(a + b, grant.kbps) for grant in grants for a, b in pairwise(grant.path)]
        airtime = 0.0
        for ends in reserved[-1]:
            unfenced_kbps = sum(kbps for hop, kbps in sent if hop == ends) - reserved[0].get(ends, 0)
            airtime += max(unfenced_kbps, 0) / LINK_KBPS
        worst = max(worst, airtime)
    assert STEP_SHARE / 2 < worst <= STEP_SHARE


def test_a_start_that_waits_for_fences_is_not_refused_after_a_lost_disk_once_another_has_been_refused_for_its_sake():
    links = link("ax", channel=2), link("bx", channel=3), link("xy", ((0, 0.8), (9, 0.3)))
    events = start(5, "ay"), start(5.05, "by", "other"), Crash(5.95, "a"), Restart(12, "a", "empty")
    scenario = mesh(links, *events, control=Control(5, 1), duration_s=25)
    lines = Simulation(scenario, Hazards(habits=Habits(like_the_library=True))).finish()
    assert [(reply.result, reply.t > 12) for reply in replies(lines)] == [("refused", False), ("ok", True)]
    assert not check(scenario, lines)
