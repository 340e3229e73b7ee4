"""Prometheus metrics. They are computed at each scrape, so they cost nothing in between."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import TypeAlias

from prometheus_client import REGISTRY, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from airfare.daemon.setbacks import Setbacks, address_of
from airfare.daemon.settings import Settings
from airfare.daemon.shell import Shell
from airfare.daemon.slices import TURN_ITEMS
from airfare.model.figures import LinkFigures, link_figures
from airfare.model.gate import GateReport, GateStatus
from airfare.model.households import SetbackKind
from airfare.model.status import RelayStatus, SessionStatus, SettingsStatus
from airfare.model.stream import Result, State

SETBACK_S, MAX_SETBACKS = 300, 200  # A household's setback is shown for longer than any gap between scrapes.
PAGE_SAMPLES = 64
LINK_FIGURES = {
    "capacity_kbps": "Capacity of a busy or limited link, at its slowest part",
    "guess_kbps": "The first guess from which that was learned",
    "reserved_kbps": "Air reserved for streams",
    "streams": "Streams crossing a link",
    "load": "Load of the link's fullest group",
    "price": "Sum of the prices of the link's groups",
}
GATE_LINK_FIGURES = {
    "rate_kbps": "What crosses one of the gate's links",
    "capacity_kbps": "Its stated or learned capacity",
    "delay_ms": "The delay in its own queue",
    "price": "Its price, which is above 0 while it is congested",
    "households": "Busy households behind it",
}
TALLIES = {
    "sent_bytes": "Control payload sent; a send to all neighbours counts once",
    "received_bytes": "Control payload received",
    "syncs": "Transactions synced to the disk",
    "failed_syncs": "Transactions that the disk refused",
    "grants": "Grants given to senders",
    "thins": "Changes in the thinning of streams that cross this relay",
}

_Labels: TypeAlias = tuple[str, ...]


async def render_metrics(shell: Shell, settings: Settings | None = None) -> bytes:
    """A gateway has samples for thousands of households, so it both sums and writes them in slices."""
    status, sums = shell.status(), _Sums(settings, Counter({State.STOPPED: shell.relay.ended_streams}))
    await shell.slices.map(sums.add, shell.live_listing())
    texts = await shell.slices.map(_text, _pages(_families(shell, status, sums)), most=TURN_ITEMS // PAGE_SAMPLES)
    return b"".join(texts)


@dataclass
class _Sums:
    """Measured rates are summed by destination and by household, because streams' names are short-lived."""

    settings: Settings | None
    states: Counter[State]
    granted_kbps: float = 0
    granted_to: dict[_Labels, float] = field(default_factory=lambda: defaultdict(float))
    delivered_to: dict[_Labels, float] = field(default_factory=lambda: defaultdict(float))
    delivered_to_household: dict[_Labels, float] = field(default_factory=lambda: defaultdict(float))

    def add(self, session: SessionStatus) -> None:
        self.states[session.grant.state] += 1
        self.granted_kbps += session.grant.kbps
        if session.delivered_kbps is not None:
            self.granted_to[session.stream.to,] += session.grant.kbps
            self.delivered_to[session.stream.to,] += session.delivered_kbps
            if self.settings and (address := address_of(session.stream.to)):
                household = self.settings.household_at(address)
                self.delivered_to_household[household.prefixes[0], household.name] += session.delivered_kbps


@dataclass
class _Page(Collector):
    """A family, or some of the samples of a large one."""

    family: Metric
    is_first: bool = True

    def collect(self) -> Iterable[Metric]:
        return [self.family]


def _pages(families: Iterable[Metric | Iterator[_Page]]) -> Iterator[_Page]:
    for each in families:
        yield from [_Page(each)] if isinstance(each, Metric) else each


def _large_gauge(name: str, meaning: str, labels: Sequence[str], values: Mapping[_Labels, float]) -> Iterator[_Page]:
    samples = iter(values.items())
    for first in range(0, len(values) or 1, PAGE_SAMPLES):
        family = GaugeMetricFamily(f"airfare_{name}", meaning, labels=labels)
        for key, value in islice(samples, PAGE_SAMPLES):
            family.add_metric(key, value)
        yield _Page(family, is_first=not first)


def _text(page: _Page) -> bytes:
    """Only a family's first page keeps the two lines that give its meaning and its type."""
    text = generate_latest(page)
    return text if page.is_first else text.split(b"\n", 2)[2]


def _families(shell: Shell, status: RelayStatus, sums: _Sums) -> Iterator[Metric | Iterator[_Page]]:
    states, alive = sums.states, sum(status.neighbours.values())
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
    yield GaugeMetricFamily("airfare_granted_kbps", "Sum of its streams' rates", sums.granted_kbps)
    yield _gauge("streams", "Streams whose home this is", "state", {state: states[state] for state in State})
    yield _gauge("neighbours", "Relays that the radio hears", "state", neighbours)
    yield GaugeMetricFamily("airfare_unreadable", "Relays in earshot that it cannot decode", len(status.unreadable))
    yield GaugeMetricFamily("airfare_short_of_processor", "1 while it keeps running late", status.short_of_processor)
    yield GaugeMetricFamily("airfare_turn_gap_seconds", "For which it holds back news that can wait", status.turn_gap_s)
    duplicates = dict.fromkeys([*status.radio.duplicate_names, *status.duplicate_names], 1)
    yield _gauge("duplicate_name", "1 for each name that two relays use", "name", duplicates)
    yield from _gate_metrics(status.gate)
    meaning = "Granted to the measured streams to a destination"
    yield _large_gauge("destination_granted_kbps", meaning, ["to"], sums.granted_to)
    yield _large_gauge("destination_delivered_kbps", "What those streams deliver", ["to"], sums.delivered_to)
    if sums.settings:
        yield from _settings_metrics(sums.settings.status)
        yield from _household_metrics(sums.settings, sums, shell.setbacks)
    yield from _link_metrics(link_figures(status))
    for name, meaning in TALLIES.items():
        yield CounterMetricFamily(f"airfare_{name}", meaning, getattr(shell.tally, name))
    yield _counter("dropped_datagrams", "Control datagrams dropped", "reason", status.dropped)
    yield _counter("replies", "Requests answered", "result", {str(each): shell.replies[each] for each in Result})
    yield from REGISTRY.collect()


def _gate_metrics(gate: GateStatus | None) -> Iterator[Metric | Iterator[_Page]]:
    """They have no samples where no gate is meant to run."""
    report = gate.report if gate else GateReport()
    is_up, managed = (gate.running and not report.trouble, report.managed) if gate else (None, None)
    yield GaugeMetricFamily("airfare_gate_up", "1 while the gate reports to its relay that it is at work", is_up)
    yield GaugeMetricFamily("airfare_managed_households", "Busy households that the gate shapes", managed)
    unread = len(report.unread_radios) if gate else None
    yield GaugeMetricFamily("airfare_unread_radios", "Radios that the gate cannot read", unread)
    links = {link.name: link for link in report.links}
    loads = {(name, way): getattr(link, way) for name, link in links.items() for way in ("down", "up")}
    for figure, meaning in GATE_LINK_FIGURES.items():
        values: dict[_Labels, float] = {
            labels: value for labels, load in loads.items() if (value := getattr(load, figure)) is not None
        }
        yield _large_gauge(f"gate_link_{figure}", meaning, ["link", "direction"], values)
    losses: dict[_Labels, float] = {(name,): link.loss for name, link in links.items()}
    yield _large_gauge("gate_link_loss", "Share of recent rounds of probes with no answer", ["link"], losses)


def _settings_metrics(status: SettingsStatus) -> Iterator[Metric]:
    meaning = "Always 1, with the fingerprints of its signing key and of its settings as labels"
    info = GaugeMetricFamily("airfare_settings_info", meaning, labels=["key", "common", "own"])
    info.add_metric([status.keys[0], status.common, status.own], 1)
    yield info
    yield GaugeMetricFamily("airfare_refused_files", "Files that its last reload refused", len(status.refused))
    yield GaugeMetricFamily("airfare_unapplied_settings", "Changes that wait for a restart", len(status.needs_restart))
    yield GaugeMetricFamily("airfare_listed_households", "Households in the file in force", status.households)


def _household_metrics(settings: Settings, sums: _Sums, setbacks: Setbacks) -> Iterator[Metric | Iterator[_Page]]:
    """Only households that have a stream or a recent setback have samples, so a long file adds none."""
    counts = {kind.value: setbacks.counts[kind] for kind in SetbackKind}
    yield _counter("setbacks", "Refusals, stalls and preemptions of its streams", "kind", counts)
    latest: dict[_Labels, float] = {}
    for address, setback in islice(reversed(setbacks.latest.items()), MAX_SETBACKS):
        if time.monotonic() - setback.at < SETBACK_S:
            household = settings.household_at(address)
            latest[household.prefixes[0], household.name, setback.kind.value] = 1
    labels, delivered = ["household", "name"], sums.delivered_to_household
    yield _large_gauge("household_delivered_kbps", "What a household's streams deliver", labels, delivered)
    yield _large_gauge("household_setback", "1 for five minutes after a household's setback", [*labels, "kind"], latest)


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
