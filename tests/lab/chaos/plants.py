"""Bugs to plant in the protocol, each with the promise that it should break."""

import math

import pytest

from airfare.protocol.disk import Disk
from airfare.protocol.guarding import reservations
from airfare.protocol.ledger.ledger import Ledger
from airfare.protocol.ledger.quorums import Quorums
from airfare.protocol.linkstate.budget import LinkBudget
from airfare.protocol.policy.pricebook import PriceBook
from airfare.protocol.transport.liveness import Liveness, PeerState
from airfare_lab.chaos import run


def ok_before_any_save(patch):
    patch.setattr(Quorums, "_held", lambda quorums, lineup: quorums.position)


def ok_before_the_sync(patch):
    patch.setattr(Disk, "when_synced", lambda disk, who, action: action())


def ok_before_the_replicas(patch):
    patch.setattr(Quorums, "_held", lambda quorums, lineup: quorums.saved)


def answer_before_catching_up(patch):
    patch.setattr(Quorums, "is_read", lambda *_: True)
    patch.setattr(Quorums, "has_heard_all", True)
    patch.setattr(Ledger, "serves_all", True)


def reserve_without_echoes(patch):
    patch.setattr(LinkBudget, "usable", LinkBudget.announced)
    patch.setattr(LinkBudget, "informed", True)
    patch.setattr(reservations, "_room_for_starts", lambda link: math.inf)


def silence_goes_unnoticed(patch):
    watch = Liveness._watch
    patch.setattr(Liveness, "_watch", lambda liveness: liveness.state is PeerState.ALIVE or watch(liveness))


def prices_are_never_saved(patch):
    patch.setattr(PriceBook, "_sample", lambda book: None)


PLANTS = {
    ok_before_any_save: "durability",
    ok_before_the_sync: "durability",
    ok_before_the_replicas: "durability",
    answer_before_catching_up: "durability",
    reserve_without_echoes: "overload",
    silence_goes_unnoticed: "stale",
    prices_are_never_saved: "prices",
}


def run_with(plant, seed, policy):
    with pytest.MonkeyPatch.context() as patch:
        plant(patch)
        return run(seed, policy)
