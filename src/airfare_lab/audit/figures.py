"""The figures that measure a run. docs/lab.md defines them."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import fmean

import numpy as np
from msgspec import Struct

from airfare.model.stream import State
from airfare_lab.audit.load import Loads, Queues
from airfare_lab.audit.packets import delivery, on_wifi
from airfare_lab.audit.run import ROUNDING, Run
from airfare_lab.audit.saving import comebacks
from airfare_lab.audit.signal import Signal, total
from airfare_lab.audit.streams import History
from airfare_lab.audit.utility import Utility, path_load
from airfare_lab.record import Cost, Rate

SETTLING_S = 5.0  # a stream's first seconds count neither for `served` nor for `switches`
FAULT_MEMORY_S = 10.0  # a start meets a fault that ended less than this before it
UNDONE_S = 4.0  # a raise that lasts less than this gave its viewer only two switches
STRANDED_S = 20.0


class Figures(Struct, frozen=True, kw_only=True):
    """A run's figures. A figure is None if the run gives nothing to measure it by."""

    picture: float | None = None
    served: float | None = None
    loss: float | None = None
    base_loss: float | None = None
    delivered_mbps: float | None = None
    control_air: float | None = None
    queue_s: float | None = None
    reaction_s: float | None = None
    spell_max_s: float | None = None
    overfull: float | None = None
    switches: float | None = None
    seen_switches: float | None = None
    undone: float | None = None
    outages: float | None = None
    start_p50_s: float | None = None
    start_p99_s: float | None = None
    calm_share: float | None = None
    settle_95_s: float | None = None
    settle_99_s: float | None = None
    control_kbps: float | None = None
    control_kbps_max: float | None = None
    syncs_per_min: float | None = None
    syncs_per_min_max: float | None = None
    cpu_percent: float | None = None
    cpu_percent_max: float | None = None
    pss_mb: float | None = None
    pss_mb_max: float | None = None
    streams: int = 0
    refused: int = 0
    preempted: int = 0
    stranded: int = 0
    priced_restarts: int = 0


def measure(run: Run, loads: Loads, queues: Queues, utility: Utility | None) -> Figures:
    waits = _start_waits(run)
    streams = run.streams.values()
    measured = {
        "served": _served(run),
        **(delivery(run) if on_wifi(run) else _crowding(run, loads, queues)),
        "switches": _switches(run),
        "seen_switches": _seen_switches(run),
        "undone": _undone(run),
        "outages": _outages(run),
        "start_p50_s": float(np.percentile(waits, 50)) if waits else None,
        "start_p99_s": float(np.percentile(waits, 99)) if waits else None,
        **_costs(run),
        **(_efficiency(utility) if utility else {}),
    }
    return Figures(
        **{name: round(value, 4) for name, value in measured.items() if value is not None},
        streams=len(streams),
        refused=sum(stream.refused for stream in streams),
        preempted=sum(stream.preempted.ever() for stream in streams),
        stranded=sum(_is_stranded(stream, run.duration_s) for stream in streams),
        priced_restarts=sum(comeback.priced for comeback in comebacks(run)),
    )


def _crowding(run: Run, loads: Loads, queues: Queues) -> dict[str, float | None]:
    return {
        "queue_s": max((backlog_s for backlog_s, _ in queues.peaks.values()), default=0.0),
        "reaction_s": loads.reaction_s(),
        "spell_max_s": loads.spell_max_s(),
        "overfull": _overfull(run),
    }


def _efficiency(utility: Utility) -> dict[str, float | None]:
    return {
        "picture": utility.picture(),
        "calm_share": utility.calm_share(),
        "settle_95_s": utility.settle_s(0.95),
        "settle_99_s": utility.settle_s(0.99),
    }


def _ratio(part: float, whole: float) -> float | None:
    return part / whole if whole > 0 else None


def _seconds(run: Run, signal: Signal) -> float:
    return signal.integral(0, run.duration_s)


def _served(run: Run) -> float | None:
    wanted_s = active_s = 0.0
    for stream in run.streams.values():
        wanted = Signal.during(stream.start.t + SETTLING_S, stream.stop.event.t) & stream.route.whole
        wanted_s += _seconds(run, wanted)
        active_s += _seconds(run, wanted & stream.active)
    return _ratio(active_s, wanted_s)


def _overfull(run: Run) -> float | None:
    crowded_s = sum(_seconds(run, flow.on & (path_load(run, flow) > 1 + ROUNDING)) for flow in run.flows)
    return _ratio(crowded_s, sum(_seconds(run, flow.on) for flow in run.flows))


def _per_stream_minute(run: Run, count: int) -> float | None:
    return _ratio(count, sum(_seconds(run, stream.active) for stream in run.streams.values()) / 60)


def _layer_changes(run: Run) -> Iterator[tuple[History, Rate, Rate]]:
    """Yields each layer change with the rates before and after it, except in a stream's first seconds."""
    for stream in run.streams.values():
        for last, rate in pairwise(stream.rates):
            changed = last.state is rate.state is State.ACTIVE and last.kbps != rate.kbps
            if changed and stream.admitted + SETTLING_S < rate.t <= run.duration_s:
                yield stream, last, rate


def _switches(run: Run) -> float | None:
    return _per_stream_minute(run, sum(1 for _ in _layer_changes(run)))


def _seen_switches(run: Run) -> float | None:
    """Returns how often the layer that reaches the viewer changes, after thinning."""
    arriving: dict[str, list[Signal]] = defaultdict(list)
    for flow in run.flows:
        arriving[flow.stream.name].append(flow.forwarded[-1])
    count = 0
    for name, parts in arriving.items():
        seen = total(parts)
        settled = (seen.changes > run.streams[name].admitted + SETTLING_S) & (seen.changes <= run.duration_s)
        count += int(np.sum(settled & (seen.values[:-1] > 0) & (seen.values[1:] > 0)))
    return _per_stream_minute(run, count)


def _undone(run: Run) -> float | None:
    """Returns the share of raises that are soon undone, except those that a cap, a stop or the run's end cuts short."""
    raises = undone = 0
    for stream, last, rate in _layer_changes(run):
        end = rate.t + UNDONE_S
        interrupted = end > run.duration_s or any(rate.t < exchange.sent <= end for exchange in stream.exchanges)
        if rate.kbps > last.kbps and not interrupted:
            raises += 1
            undone += bool(stream.kbps.between(rate.t, end).min() < rate.kbps)
    return _ratio(undone, raises)


def _outages(run: Run) -> float | None:
    changes = (change for stream in run.streams.values() for change in pairwise(stream.rates))
    silenced = (State.STALLED, State.PREEMPTED)
    return _per_stream_minute(run, sum(last.state is State.ACTIVE and rate.state in silenced for last, rate in changes))


def _is_stranded(stream: History, end: float) -> bool:
    return bool(stream.stalled.at(end) and stream.route.settled(STRANDED_S).at(end))


def _start_waits(run: Run) -> list[float]:
    waits = []
    for stream in run.streams.values():
        sent, answered = stream.opening.sent, stream.opening.answered
        needs = (stream.route.whole, run.air.sound_around(stream.start.home))
        if stream.opening.result == "ok" and all(need.always(sent - FAULT_MEMORY_S, answered) for need in needs):
            waits.append(answered - sent)
    return waits


def _costs(run: Run) -> dict[str, float]:
    costs = run.each(Cost)
    each = {
        "control_kbps": [cost.sent_bytes * 8 / 1000 / run.duration_s for cost in costs],
        "syncs_per_min": [cost.syncs * 60 / run.duration_s for cost in costs],
        "cpu_percent": [cost.cpu_s * 100 / run.duration_s for cost in costs if cost.cpu_s is not None],
        "pss_mb": [cost.pss_mb for cost in costs if cost.pss_mb is not None],
    }
    means = {name: fmean(values) for name, values in each.items() if values}
    return means | {f"{name}_max": max(values) for name, values in each.items() if values}
