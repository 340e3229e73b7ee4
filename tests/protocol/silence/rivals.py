"""Links aA and bB conflict, because a pair of their ends hears each other. That pair's datagrams can be lost."""

from airfare_lab.audit import check
from airfare_lab.scenario import Control, Hearing
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import LADDERS, link, mesh, rates

WRONG = {"squeezed", "overload", "preemption", "refusal"}
SIZES = LADDERS | {str(kbps): ((kbps, 50.0),) for kbps in range(50, 1000, 50)}
LAYERED = SIZES | {"layered": ((50, 10.0), (400, 60.0), (800, 95.0))}
BOTH_WAYS = "ab", "ba"
FAST = Control(5, 1)
WAY_ROUND = link("aw", channel=2), link("wB", channel=3)


def play(hears, lost, span, *events, mbps=0.9, links=("aA", "bB"), **more):
    """Returns the broken promises, and the record."""
    hearing = tuple(Hearing(*pair, 1) if isinstance(pair, str) else pair for pair in hears)
    more = {"hears": hearing, "ladders": SIZES, "duration_s": max(40, span[1] + 15)} | more
    scenario = mesh([link(each, mbps) if isinstance(each, str) else each for each in links], *events, **more)
    lines = Simulation(scenario, Hazards(losses=tuple(OneWayLoss(*way, *span, 1) for way in lost))).finish()
    return check(scenario, lines).keys(), lines


def around(lost, span, *events, rival="bB", pair="ab", links=(), **more):
    """The same, with a way round: w joins a to B on other channels."""
    return play([pair], lost, span, *events, links=("aA", rival, *WAY_ROUND, *links), **{"mbps": 1} | more)


def admitted_at(lines, name):
    return next((rate.t for rate in rates(lines, name)), None)


def states(lines, name):
    return [(rate.state, rate.t) for rate in rates(lines, name)]
