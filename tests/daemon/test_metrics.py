"""The metrics of a home that waits for its neighbours, and the alerts that read metrics."""

import asyncio
import re
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

from prometheus_client.parser import text_string_to_metric_families

from airfare.daemon.metrics import TALLIES, render_metrics
from airfare.daemon.slices import Slices
from tests.protocol.ledger.stars import STARTS, changes, crash, play, star, without_a_quorum
from tests.protocol.meshes import start

ALERTS = (Path(__file__).parents[2] / "packaging" / "alerts.yml").read_text()


def metrics_at(simulation, t):
    simulation.run_until(t)
    relay, tally = simulation.relay("h"), SimpleNamespace(**dict.fromkeys(TALLIES, 0))
    shell = SimpleNamespace(relay=relay, status=relay.status, tally=tally, replies=Counter(), slices=Slices())
    shell.followers = SimpleNamespace(count=0)
    shell.live_listing = lambda: relay.listing(simulation.hosts["h"].clock, with_ended=False)
    families = text_string_to_metric_families(asyncio.run(render_metrics(shell)).decode())
    return {
        " ".join([sample.name, *sample.labels.values()]): sample.value
        for family in families
        for sample in family.samples
    }


def cannot_save(metrics):
    expression = re.search(r"alert: RelayCannotSave\n +expr: (.*)", ALERTS)[1]
    return any(metrics[term.removesuffix(" > 0")] > 0 for term in expression.split(" or "))


def test_a_home_that_misses_its_voters_counts_them_and_raises_the_alert():
    simulation = play(star("xyzd", *STARTS, *crash(9, "xyz"), *changes(10), duration_s=90))
    assert not cannot_save(metrics_at(simulation, 8))
    metrics = metrics_at(simulation, 59)
    assert metrics["airfare_missing_voters"] == 3 and cannot_save(metrics)


def test_a_home_with_streams_in_doubt_counts_them_and_raises_the_alert():
    metrics = metrics_at(without_a_quorum(), 190)
    assert metrics["airfare_streams_in_doubt"] == len(STARTS)
    assert cannot_save(metrics | {"airfare_missing_voters": 0})


def test_a_home_that_waits_for_its_replicas_counts_the_streams_that_it_serves():
    metrics = metrics_at(without_a_quorum(start(30, "hd", "new")), 60)
    assert (metrics["airfare_ready"], metrics["airfare_streams active"]) == (0, 1)
    assert metrics["airfare_granted_kbps"] > 0


def test_refusals_are_counted_from_zero_so_that_the_first_ones_are_an_increase():
    assert metrics_at(play(star("xyzd", duration_s=5)), 1)["airfare_replies_total refused"] == 0
