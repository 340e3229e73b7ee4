"""Lets a moving stream's new path use its old path's base layer on any link, and not only on one that both cross.

Usage, from the root of a checkout: PYTHONPATH=. .venv/bin/python journal/experiments/silence/one_base_for_a_group.py
"""

from airfare.protocol.linkstate.demand import Totals
from airfare_lab.audit import check
from airfare_lab.scenario import Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start
from tests.protocol.test_changed_routes import LADDERS, wires

links = [link("ab", 10), link("ac", ((0, 0), (10, 10))), link("bd", 100, 5, channel=2), *wires("cd", "aw")]
moving, rival = start(3, "ad", "s", "large"), start(1, "xy", "rival", "large", priority=-1)
more = {"ladders": LADDERS, "reroute_s": 2}
scenarios = {
    "alone": mesh(links, moving, **more),
    "beside a rival of the new link": mesh(
        [*links, link("xy", 10)], moving, rival, hears=(Hearing("c", "x", 1),), **more
    ),
}
for version in "as it is", "mended":
    for name, scenario in scenarios.items():
        lines = Simulation(scenario).finish()
        history = [(round(rate.t, 1), rate.state.value, "".join(rate.path)) for rate in rates(lines, "s")]
        print(f"{version}, {name}:", history, sorted(check(scenario, lines)))
    Totals.carries = lambda totals, terms: True
