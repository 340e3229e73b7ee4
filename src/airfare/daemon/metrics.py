"""Prometheus metrics. They are computed at each scrape, so they cost nothing in between."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice

from prometheus_client import REGISTRY, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from airfare.daemon.setbacks import Setbacks, address_of
from airfare.daemon.settings import Settings
from airfare.daemon.shell import Shell
from airfare.model.figures import LinkFigures, link_figures
from airfare.model.gate import GateReport, GateStatus, Reason
from airfare.model.households import SetbackKind
from airfare.model.status import SessionStatus, SettingsStatus
from airfare.model.stream import Result, State

SETBACK_S, MAX_SETBACKS = 300, 200  # A household's setback is shown for longer than any gap between scrapes.
LINK_FIGURES = {
    "capacity_kbps": "Capacity of a busy or limited link, at its slowest part",
    "guess_kbps": "The first guess from which that was learned",
    "reserved_kbps": "Air reserved for streams",
    "streams": "Streams crossing a link",
    "load": "Load of the link's fullest group",
    "price": "Sum of the prices of the link's groups",
}
TALLIES = {
    "sent_bytes": "Control payload sent; a send to all neighbours counts once",
    "received_bytes": "Control payload received",
    "syncs": "Transactions synced to the disk",
    "failed_syncs": "Transactions that the disk refused",
    "grants": "Grants given to senders",
    "thins": "Changes in the thinning of streams that cross this relay",
}


def render_metrics(shell: Shell, settings: Settings | None = None) -> bytes:
    return generate_latest(_Metrics(shell, settings))


@dataclass
class _Metrics(Collector):
    shell: Shell
    settings: Settings | None

    def collect(self) -> Iterator[Metric]:
        shell = self.shell
        status, sessions = shell.status(), shell.listing()
        grants = [session.grant for session in sessions]
        states, alive = Counter(grant.state for grant in grants), sum(status.neighbours.values())
        neighbours = {"alive": alive, "silent": len(status.neighbours) - alive}
        yield _gauge("build_info", "Always 1, with the version of airfare as a label", "version", {status.version: 1})
        yield GaugeMetricFamily("airfare_healthy", "1 while its health check passes", status.trouble is None)
        yield GaugeMetricFamily("airfare_ready", "1 once the relay has caught up with its replicas", status.ready)
        yield GaugeMetricFamily("airfare_replicas", "Relays that keep a copy of its sessions", len(status.replicas))
        yield GaugeMetricFamily(
            "airfare_missing_voters", "Absent relays without which it can save nothing", len(status.missing_voters)
        )
        yield GaugeMetricFamily("airfare_disk_failing", "1 while its disk refuses writes or hangs", status.disk_failing)
        yield GaugeMetricFamily("airfare_streams_in_doubt", "Streams that wait for a copy", len(status.in_doubt))
        yield GaugeMetricFamily("airfare_followers", "Subscriptions to grants", shell.followers.count)
        yield GaugeMetricFamily("airfare_price", "Sum of the prices that it holds", status.price_total)
        yield GaugeMetricFamily("airfare_granted_kbps", "Sum of its streams' rates", sum(g.kbps for g in grants))
        yield _gauge("streams", "Streams whose home this is", "state", {state: states[state] for state in State})
        yield _gauge("neighbours", "Relays that the radio hears", "state", neighbours)
        yield GaugeMetricFamily("airfare_unreadable", "Relays in earshot that it cannot decode", len(status.unreadable))
        yield GaugeMetricFamily(
            "airfare_short_of_processor", "1 while it keeps running late", status.short_of_processor
        )
        yield GaugeMetricFamily(
            "airfare_turn_gap_seconds", "For which it holds back news that can wait", status.turn_gap_s
        )
        duplicates = dict.fromkeys([*status.radio.duplicate_names, *status.duplicate_names], 1)
        yield _gauge("duplicate_name", "1 for each name that two relays use", "name", duplicates)
        yield from _gate_metrics(status.gate)
        yield from _delivery_metrics(sessions)
        if self.settings:
            yield from _settings_metrics(self.settings.status)
            yield from _household_metrics(self.settings, sessions, shell.setbacks)
        yield from _link_metrics(link_figures(status))
        for name, meaning in TALLIES.items():
            yield CounterMetricFamily(f"airfare_{name}", meaning, getattr(shell.tally, name))
        yield _counter("dropped_datagrams", "Control datagrams dropped", "reason", status.dropped)
        yield _counter("replies", "Requests answered", "result", {str(each): shell.replies[each] for each in Result})
        yield from REGISTRY.collect()


def _gate_metrics(gate: GateStatus | None) -> Iterator[Metric]:
    """They have no samples where no gate is meant to run."""
    report = gate.report if gate else GateReport()
    counts = {reason.value: report.unmanaged.get(reason, 0) for reason in Reason if gate}
    running, managed = (gate.running, report.managed) if gate else (None, None)
    yield GaugeMetricFamily("airfare_gate_up", "1 while the gate reports to its relay", running)
    yield GaugeMetricFamily("airfare_managed_households", "Households that have a running stream", managed)
    yield _gauge("unmanaged_households", "Busy households that have no running stream", "reason", counts)
    labels = "household", "reason", "relay"
    named = GaugeMetricFamily("airfare_unmanaged_household", "1 for each of up to 50 of those", labels=labels)
    for each in report.named:
        if each.reason is not Reason.WAITING:
            named.add_metric([each.household, each.reason.value, each.relay or ""], 1)
    yield named


def _settings_metrics(status: SettingsStatus) -> Iterator[Metric]:
    meaning = "Always 1, with the fingerprints of its signing key and of its settings as labels"
    info = GaugeMetricFamily("airfare_settings_info", meaning, labels=["key", "common", "own"])
    info.add_metric([status.keys[0], status.common, status.own], 1)
    yield info
    yield GaugeMetricFamily("airfare_refused_files", "Files that its last reload refused", len(status.refused))
    yield GaugeMetricFamily("airfare_unapplied_settings", "Changes that wait for a restart", len(status.needs_restart))
    yield GaugeMetricFamily("airfare_listed_households", "Households in the file in force", status.households)


def _household_metrics(settings: Settings, sessions: Sequence[SessionStatus], setbacks: Setbacks) -> Iterator[Metric]:
    """Only households that have a stream or a recent setback have samples, so a long file adds none."""
    counts = {kind.value: setbacks.counts[kind] for kind in SetbackKind}
    yield _counter("setbacks", "Refusals, stalls and preemptions of its streams", "kind", counts)
    delivered: defaultdict[tuple[str, str], float] = defaultdict(float)
    for session in sessions:
        if session.delivered_kbps is not None and (address := address_of(session.stream.to)):
            household = settings.household_at(address)
            delivered[household.prefixes[0], household.name] += session.delivered_kbps
    latest: dict[tuple[str, str, str], float] = {}
    for address, setback in islice(reversed(setbacks.latest.items()), MAX_SETBACKS):
        if time.monotonic() - setback.at < SETBACK_S:
            household = settings.household_at(address)
            latest[household.prefixes[0], household.name, setback.kind.value] = 1
    for name, meaning, labels, values in (
        ("delivered_kbps", "What a household's streams deliver", ["household", "name"], delivered),
        ("setback", "1 for five minutes after a household's setback", ["household", "name", "kind"], latest),
    ):
        family = GaugeMetricFamily(f"airfare_household_{name}", meaning, labels=labels)
        for key, value in values.items():
            family.add_metric(key, value)
        yield family


def _delivery_metrics(sessions: Sequence[SessionStatus]) -> Iterable[Metric]:
    """Returns the rates of measured streams. They are summed by destination, because stream names are short-lived."""
    granted: defaultdict[str, float] = defaultdict(float)
    delivered: defaultdict[str, float] = defaultdict(float)
    for session in sessions:
        if session.delivered_kbps is not None:
            granted[session.stream.to] += session.grant.kbps
            delivered[session.stream.to] += session.delivered_kbps
    return (
        _gauge("destination_granted_kbps", "Granted to the measured streams to a destination", "to", granted),
        _gauge("destination_delivered_kbps", "What those streams deliver", "to", delivered),
    )


def _link_metrics(links: Mapping[str, LinkFigures]) -> Iterator[Metric]:
    for figure, meaning in LINK_FIGURES.items():
        values = {to: value for to, link in links.items() if (value := getattr(link, figure)) is not None}
        yield _gauge(f"link_{figure}", meaning, "to", values)


def _gauge(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    return _fill(GaugeMetricFamily(f"airfare_{name}", meaning, labels=[label]), values)


def _counter(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    return _fill(CounterMetricFamily(f"airfare_{name}", meaning, labels=[label]), values)


def _fill(family: GaugeMetricFamily | CounterMetricFamily, values: Mapping[str, float]) -> Metric:
    for label, value in values.items():
        family.add_metric([str(label)], value)
    return family
