"""Bugs to plant in the protocol, each with the promise that it should break."""

import math

import pytest
from msgspec.structs import replace

from airfare.protocol.disk import Disk
from airfare.protocol.flows.evidence import Lease
from airfare.protocol.ledger.ledger import Ledger
from airfare.protocol.ledger.quorums import Quorums
from airfare.protocol.relay import Relay
from airfare.protocol.transport.liveness import Liveness, PeerState
from airfare.protocol.zones.prices import LinkPrices
from airfare_lab.chaos import run


def ok_before_any_save(patch):
    patch.setattr(Quorums, "_held", lambda quorums, *_, **__: quorums.position)


def ok_before_the_sync(patch):
    patch.setattr(Disk, "when_synced", lambda disk, who, action: action())


def ok_before_the_replicas(patch):
    patch.setattr(Quorums, "_held", lambda quorums, *_, **__: quorums.saved)


def answer_before_catching_up(patch):
    patch.setattr(Quorums, "is_read", lambda *_: True)
    patch.setattr(Quorums, "has_heard_all", True)
    patch.setattr(Ledger, "serves_all", True)
    patch.setattr(Ledger, "has_read_all", True)


def only_partners_are_heard(patch):
    survey = Relay.survey

    def deaf_survey(relay, now, whole):
        partners = {(name, link.channel) for name, link in whole.links.items()}
        survey(relay, now, replace(whole, hears=whole.hears & partners))

    patch.setattr(Relay, "survey", deaf_survey)


def silence_goes_unnoticed(patch):
    """The failure detector and the leases each notice it, so both are disabled."""
    patch.setattr(Lease, "ends_at", math.inf)
    watch = Liveness._watch
    patch.setattr(Liveness, "_watch", lambda liveness: liveness.state is PeerState.ALIVE or watch(liveness))


def saved_prices_are_ignored(patch):
    init = Relay.__init__

    def forgetful_init(relay, name, *, saved, **more):
        init(relay, name, saved={key: value for key, value in saved.items() if "price" not in key}, **more)

    patch.setattr(Relay, "__init__", forgetful_init)


def prices_are_never_saved(patch):
    patch.setattr(LinkPrices, "_sample", lambda prices: None)


PLANTS = {
    ok_before_any_save: "durability",
    ok_before_the_sync: "durability",
    ok_before_the_replicas: "durability",
    answer_before_catching_up: "durability",
    only_partners_are_heard: "overload",
    silence_goes_unnoticed: "stale",
    saved_prices_are_ignored: "prices",
    prices_are_never_saved: "prices",
}


def run_with(plant, seed, policy):
    with pytest.MonkeyPatch.context() as patch:
        plant(patch)
        return run(seed, policy)
