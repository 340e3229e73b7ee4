"""A home with seven or more neighbours commits on four of seven, and so can do without two after a power cut."""

import pytest

from airfare.model.stream import State
from tests.protocol.ledger.stars import (
    CHANGED,
    STARTS,
    backups,
    change_behind_the_followers,
    changes,
    crash,
    listing,
    listing_once_back,
    play,
    replicas,
    restart,
    restore,
    served,
)
from tests.protocol.meshes import link, mesh

REPLICAS = "mnopqrs"
ALL = "hd" + REPLICAS


def hub(*events):
    return play(mesh([link("hd", 20), *(link(f"h{name}", 90) for name in REPLICAS)], *STARTS, *events, duration_s=90))


def power_cut(dead):
    return *crash(30, ALL), *restart(31, sorted(set(ALL) - set(dead)))


@pytest.mark.parametrize("dead", ["m", "ms"])
def test_its_streams_resume_after_a_power_cut_that_leaves_two_replicas_dead(dead):
    simulation = hub(*changes(10), *power_cut(dead))
    assert replicas(simulation, 20) == REPLICAS
    assert (served(simulation, 38), simulation.grant("capped").state) == (CHANGED, State.ACTIVE)


def test_it_saves_changes_although_three_replicas_die_at_once():
    assert listing(hub(*crash(10, "mno"), *changes(10.1)), 14) == CHANGED


@pytest.mark.parametrize("dead", ["rs", "qrs"])
def test_two_old_images_outvote_nobody(dead):
    """Only h, p, q, r and s save the changes, and h and p come back without them."""
    simulation = hub(*crash(14, "mnod"), *crash(30, "hpqrs"), *restart(31, sorted(set(ALL) - set(dead))))
    old = backups(simulation, 13.9, "hp")
    change_behind_the_followers(simulation, 14.1)
    restore(simulation, 30.5, old)
    assert served(simulation, 60) == {}
    assert listing_once_back(simulation, 70, dead) == CHANGED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a commit on three could be lost in the next power cut")
def test_it_saves_changes_although_four_replicas_die_at_once():
    assert served(hub(*crash(10, "mnop"), *changes(10.1)), 20) == CHANGED
