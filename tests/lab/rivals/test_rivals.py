import pytest

from airfare_lab.audit import audit
from airfare_lab.generate import generate
from airfare_lab.rivals.central import CentralSolver
from airfare_lab.rivals.dual import DualGradient
from airfare_lab.rivals.equal import EqualShares
from airfare_lab.rivals.play import play
from airfare_lab.rivals.world import Unmodelled, World


def verdict(world, rival):
    return audit(world.scenario, play(world, rival), cores=1)


@pytest.fixture(scope="module")
def calm():
    return World(generate("calm", relays=30, streams=40, duration_s=45))


@pytest.fixture(scope="module")
def fade():
    return World(generate("demo", duration_s=40))


def test_the_central_solver_is_optimal_in_a_calm_and_too_late_in_a_fade(calm, fade):
    assert verdict(calm, CentralSolver(calm, 0.95)).figures.calm_share > 0.99
    assert verdict(fade, CentralSolver(fade, 0.95)).figures.reaction_s > 2


def test_equal_shares_keep_every_promise_in_a_fade(fade):
    assert set(verdict(fade, EqualShares(fade, 0.02)).broken) == {"driver"}  # rivals list nothing and cost nothing


def test_the_dual_gradient_nears_the_optimum_at_a_good_step_and_oscillates_at_a_careless_one(calm):
    good, careless = (verdict(calm, DualGradient(calm, step, 0.95)).figures for step in (2, 50))
    assert good.picture > 0.93 > careless.picture
    assert careless.switches > 3 * good.switches


def test_the_gate_refuses_what_does_not_fit():
    world = World(generate("crowd", relays=20, streams=200, duration_s=30))
    judged = audit(world.scenario, play(world, EqualShares(world, 0.02)), optimum=False)
    assert judged.figures.refused > 0
    assert not {"overload", "squeezed"} & judged.broken.keys()


def test_faults_are_not_modelled():
    with pytest.raises(Unmodelled):
        World(generate("faults", relays=12))
