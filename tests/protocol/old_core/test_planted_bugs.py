"""Chaos finds bugs that are planted in budgets and in the book of prices."""

import math
from functools import partial

import pytest

from airfare.protocol.guarding import reservations
from airfare.protocol.linkstate.budget import LinkBudget
from airfare.protocol.policy.pricebook import PriceBook
from tests.lab.chaos.plants import run_with
from tests.lab.chaos.test_chaos import outcomes_of


def reserve_without_echoes(patch):
    patch.setattr(LinkBudget, "usable", LinkBudget.announced)
    patch.setattr(LinkBudget, "informed", True)
    patch.setattr(reservations, "_room_for_starts", lambda link: math.inf)


def prices_are_never_saved(patch):
    patch.setattr(PriceBook, "_sample", lambda book: None)


PLANTS = {reserve_without_echoes: "overload", prices_are_never_saved: "prices"}


@pytest.mark.slow
@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_bug_is_found(plant):
    with outcomes_of(range(1, 400), partial(run_with, plant)) as outcomes:
        assert any(PLANTS[plant] in outcome.broken for outcome in outcomes)
