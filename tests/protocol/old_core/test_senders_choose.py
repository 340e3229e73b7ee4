"""A sender chooses its layer from the sum of its path's prices, which no single guard could do for it."""

from itertools import pairwise
from random import Random

import pytest

from airfare.protocol.constants import KEEP_WORTH, RAISE_WORTH
from airfare.protocol.policy.rules import DEFAULT_POLICY
from airfare_lab.audit import check
from airfare_lab.scenario import Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start, wait
from tests.protocol.old_core.test_planner import terms_of

FINE = tuple((kbps := round(200 * 1.12**n), kbps / 100) for n in range(28))
TWO_LAYERS = ((500, 40.0), (1000, 80.0))
PATH = "abcdef"


def long_stream_among_short_ones():
    """Each hop has a channel of its own. Its short streams come at 10 s and go at 50 s, and its capacity ripples."""
    dice = Random(1)
    links = [
        link(ends, tuple((t, dice.uniform(8.8, 9.2)) for t in range(90)), channel=channel)
        for channel, ends in enumerate(pairwise(PATH))
    ]
    short = [start(10, ends, f"{ends[0]}{n}", "fine") for ends in pairwise(PATH) for n in range(4)]
    events = start(0, "af", "long", "two"), *short, *[Stop(50, each.stream) for each in short]
    return mesh(links, *events, ladders={"fine": FINE, "two": TWO_LAYERS}, duration_s=90)


@pytest.mark.slow
def test_a_sender_steps_down_when_its_path_costs_too_much_and_up_when_the_price_falls():
    simulation = Simulation(long_stream_among_short_ones())
    simulation.run_until(10)
    head_end = simulation.relay("a")._roles.home.accounts.get("long").session.head_end
    while simulation.grant("long").kbps == 1000 and simulation.now < 50:
        wait(simulation, 0.01)
    assert simulation.grant("long").kbps == 500
    assert head_end.offer.limit.layers >= 2, "no guard has taken the layer away"
    simulation.run_until(50)
    assert simulation.grant("long").kbps == 500
    simulation.run_until(60)
    assert simulation.grant("long").kbps == 1000
    assert not check(simulation.scenario, simulation.finish())


def test_a_sender_keeps_a_layer_at_a_price_at_which_it_would_not_ask_for_it():
    terms = terms_of("s", TWO_LAYERS)
    price = terms.slopes[0] - (KEEP_WORTH + RAISE_WORTH) // 2
    assert [DEFAULT_POLICY.choose(terms, price, reserved) for reserved in (1, 2)] == [1, 2]


def test_a_sender_steps_down_past_a_layer_that_is_worth_having_only_for_those_above_it():
    terms = terms_of("s", ((500, 40.0), (900, 40.5), (2000, 80.0)))
    assert DEFAULT_POLICY.choose(terms, terms.slopes[1] - KEEP_WORTH + 1, granted=3) == 1
