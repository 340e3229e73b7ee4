"""The metrics of a home that waits for its neighbours, and the alerts that read metrics."""

import re
from pathlib import Path
from types import SimpleNamespace

from prometheus_client.parser import text_string_to_metric_families

from airfare.daemon.metrics import TALLIES, render_metrics
from tests.protocol.ledger.stars import STARTS, changes, crash, play, star, without_a_quorum

ALERTS = (Path(__file__).parents[2] / "packaging" / "alerts.yml").read_text()


def metrics_at(simulation, t):
    simulation.run_until(t)
    relay, tally = simulation.relay("h"), SimpleNamespace(**dict.fromkeys(TALLIES, 0))
    followers = SimpleNamespace(count=0)
    shell = SimpleNamespace(status=relay.status, sessions=relay.sessions, followers=followers, tally=tally, replies={})
    families = text_string_to_metric_families(render_metrics(shell).decode())
    return {sample.name: sample.value for family in families for sample in family.samples}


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
