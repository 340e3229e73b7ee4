"""A few streams whose layers are large beside the air that is left."""

import string
from collections import Counter
from itertools import combinations, pairwise
from random import Random

import pytest

from airfare.protocol.constants import KEEP_CLAIM_S
from airfare.protocol.policy.deals import pages, register
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.wire import Claim, Filed, stream_tag
from airfare_lab.audit import audit
from airfare_lab.scenario import Control, Hearing, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, kept_promises, link, mesh, start

LUMPY = LADDERS | {
    "small": ((500, 50.0), (1000, 60.0)),
    "large": ((500, 30.0), (3500, 70.0)),
    "poor": ((500, 50.0), (900, 51.0)),
    "huge": ((500, 10.0), (2500, 90.0)),
    "fine": ((500, 50.0), (2000, 80.0)),
    "short": ((500, 50.0), (1500, 70.0)),
}


def five_in_a_row(*events, duration_s):
    """Each stream shares a link with the next, on which only one of the two can have its second layer."""
    links = [link(ends, 3, channel=n) for n, ends in enumerate(["bc", "cd", "de", "ef"], 1)]
    links += [link("ab", channel=5), link("fg", channel=6), link("ag", channel=7)]
    ladders = ["fine", "short", "fine", "short", "fine"]
    routes = ["bc", "bd", "ce", "df", "ef"]
    starts = [start(n, ends, ends, ladder) for n, (ends, ladder) in enumerate(zip(routes, ladders, strict=True))]
    return mesh(links, *starts, *events, ladders=LUMPY, duration_s=duration_s)


def raised(simulation):
    return [name for name in ("bc", "bd", "ce", "df", "ef") if simulation.grant(name).kbps > 500]


def claim_feeds(simulation):
    peers = [peer for host in simulation.hosts.values() for peer in host.relay._roles.peers]
    return [peer.lanes[Topic.CLAIMS, 0].feed for peer in peers if (Topic.CLAIMS, 0) in peer.lanes]


def test_a_stream_whose_stakes_fill_several_pages_is_dealt_like_any_other(monkeypatch):
    monkeypatch.setattr(pages, "STAKES_PER_PAGE", 1)
    simulation, _ = kept_promises(five_in_a_row(duration_s=36))
    assert any(page for feed in claim_feeds(simulation) for _, page, _ in feed.entries)
    assert raised(simulation) == ["bc", "ce", "ef"]


def test_claims_stop_travelling_in_steady_state_and_are_forgotten_after_their_streams():
    simulation = Simulation(five_in_a_row(*[Stop(60, name) for name in ("bc", "ce", "ef")], duration_s=200))
    simulation.run_until(30)
    positions = [feed.head for feed in claim_feeds(simulation)]
    simulation.run_until(59)
    assert any(positions) and positions == [feed.head for feed in claim_feeds(simulation)]
    simulation.run_until(80 + KEEP_CLAIM_S)
    kept = {entry.claim.stream for feed in claim_feeds(simulation) for entry in feed.entries.values()}
    known = {tag for host in simulation.hosts.values() for tag in host.relay._roles.dealer.register._latest}
    assert kept == known == {stream_tag("b", "bd"), stream_tag("d", "df")}


def test_a_cluster_that_is_too_large_is_dealt_in_parts_and_falls_silent(monkeypatch):
    monkeypatch.setattr(register, "MAX_CLAIMS", 2)
    simulation = Simulation(five_in_a_row(duration_s=60))
    simulation.run_until(30)
    positions = [feed.head for feed in claim_feeds(simulation)]
    simulation.run_until(59)
    assert positions == [feed.head for feed in claim_feeds(simulation)]
    for relay, carried in {"b": 2, "c": 3, "d": 3, "e": 3, "f": 2}.items():
        known = simulation.relay(relay)._roles.dealer.register._slots
        assert carried <= len(known) <= 2 + carried
    assert len(raised(simulation)) >= 2


@pytest.mark.slow
def test_a_cluster_that_is_too_long_to_cross_in_time_is_dealt_in_parts(monkeypatch):
    monkeypatch.setattr(register, "FLOOD_GAP_S", 0.8)
    monkeypatch.setattr(register, "REVIEW_S", 0.8)
    rng, relays = Random(1), string.ascii_letters
    links = [link(ends, 5, channel=n % 4) for n, ends in enumerate(pairwise(relays))]
    ladders = {name: ((500, 50.0), (rng.randrange(2500, 4200), rng.uniform(60, 95))) for name in relays}
    starts = [start(0, (a, b), a, a) for a, b in zip(relays, relays[2:], strict=False)]
    scenario = mesh(links, *starts, ladders=ladders, duration_s=36)
    assert audit(scenario, kept_promises(scenario)[1], cores=1).figures.calm_share > 0.97


@pytest.mark.parametrize("layers", [(), ((0, 0),)])
def test_an_empty_claim_in_the_name_of_its_stream_does_not_end_a_home(layers):
    simulation = Simulation(five_in_a_row(duration_s=40))
    simulation.run_until(30)
    lie = Filed(99, Claim(stream_tag("b", "bc"), (9, 9), layers, ()))
    simulation.relay("c")._roles.peers.by_name["b"].lane(Topic.CLAIMS).feed.put(lie, Urgency.PROMPT)
    simulation.finish()


def test_on_fast_hops_a_cell_spreads_its_flood_of_claims_over_seconds(monkeypatch):
    relays = string.ascii_lowercase[:12]
    pairs = [relays[n : n + 2] for n in range(0, len(relays), 2)]
    hears = tuple(Hearing(a, b, 1) for a, b in combinations(relays, 2))
    starts = [start(0, ends, ends, "news") for ends in pairs]
    simulation = Simulation(mesh([link(ends, 12) for ends in pairs], *starts, hears=hears, control=Control(5, 2)))
    told, tell = Counter(), register.Register._tell

    def count(self, peer, due):
        before = len(peer.lane(Topic.CLAIMS).feed.entries)
        tell(self, peer, due)
        told[int(simulation.now)] += len(peer.lane(Topic.CLAIMS).feed.entries) > max(before, 1)

    monkeypatch.setattr(register.Register, "_tell", count)
    simulation.run_until(20)
    assert 0 < max(told.values()) <= 3 * len(relays)


def test_eighty_streams_that_all_fit_need_no_deal_and_file_no_claims():
    starts = [start(n / 40, "ab", f"s{n}", "news") for n in range(80)]
    simulation, _ = kept_promises(mesh([link("ab", 2000)], *starts, duration_s=40))
    assert not any(feed.head for feed in claim_feeds(simulation))
