"""Bugs to plant in the protocol, each with the promise that it should break."""

import math

from airfare.protocol.clock import Alarm
from airfare.protocol.disk import Disk
from airfare.protocol.guarding import reservations
from airfare.protocol.ledger import recovery, writer
from airfare.protocol.ledger.ledger import Ledger
from airfare.protocol.linkstate.budget import LinkBudget
from airfare.protocol.policy.pricebook import PriceBook
from airfare.protocol.transport.liveness import Liveness, PeerState


def ok_before_any_save(patch):
    put = Ledger.put

    def hasty(ledger, slot, saved):
        put(ledger, slot, saved)
        Alarm(ledger._peers.clock, ledger._on_progress).within(0)
        return ledger.committed

    patch.setattr(Ledger, "put", hasty)


def ok_before_the_sync(patch):
    patch.setattr(Disk, "when_synced", lambda disk, who, action: action())


def ok_before_the_replicas(patch):
    patch.setattr(writer, "_synced_at", lambda name, view: view.synced)


def answer_before_catching_up(patch):
    patch.setattr(recovery, "prove", lambda *_: recovery.Proof.QUORUM)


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
