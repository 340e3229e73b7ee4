"""The plots of one run. Colours are Okabe and Ito's, which the colour-blind can tell apart."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf
from statistics import fmean
from typing import TypeVar

import numpy as np
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure

from airfare.model.stream import State
from airfare_lab.audit import Audit
from airfare_lab.audit.packets import BASE, UPPER, delivered_mbit, loss, on_wifi
from airfare_lab.audit.run import CEILING, Run
from airfare_lab.audit.signal import Array, Signal, greatest, total
from airfare_lab.record import Airtime, Packets

BLUE, ORANGE, RED, SKY, GREY = "#0072b2", "#e69f00", "#d55e00", "#56b4e9", "#777777"
POINTS = 900  # along a time axis
WIDE = (10.0, 2.8)  # inches

_Line = TypeVar("_Line", Packets, Airtime)


@dataclass(frozen=True)
class Plot:
    title: str
    caption: str
    figure: Figure


def plots(audit: Audit) -> Iterator[Plot]:
    run = audit.run
    marks = " Dotted lines mark faults." if run.air.faults else ""
    if on_wifi(run):
        yield Plot("Video", "What reached viewers within a second of being sent." + marks, _delivered(run))
        yield Plot("Loss", "The share of each second's packets that did not.", _loss(run))
        yield Plot("Control", "Its share of the air, on each relay's busiest channel.", _control(run))
    else:
        yield Plot(
            "Utility",
            "What viewers received, beside the best that anyone could have given them." + marks,
            _utility(audit),
        )
        yield Plot("The fullest group", "A fade may push it over 95% for up to 2 s. Raises never may.", _fullest(run))
    yield Plot("Streams", "How many were in each state.", _states(run))
    yield Plot(
        "Rates", "Of the active streams: the median, the middle half, and all but a tenth at each end.", _rates(run)
    )
    yield Plot("The mesh", "Each busy link by the mean load of its fullest group. Idle links are grey.", _map(run))
    yield Plot("Starts", "How long admitted streams waited for their answer.", _starts(run))


def timeline(duration_s: float) -> Array:
    return np.linspace(0, duration_s, POINTS, endpoint=False)


def peaks(signal: Signal, duration_s: float) -> Array:
    """Along the timeline, with no spike lost between its points."""
    return signal.highest(duration_s / POINTS).sample(timeline(duration_s))


def plain(axes: Axes) -> Axes:
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", alpha=0.25)
    return axes


def _over_time(run: Run, unit: str) -> tuple[Figure, Axes]:
    figure = Figure(WIDE, layout="constrained")
    axes = plain(figure.subplots())
    axes.set(xlim=(0, run.duration_s), xlabel="seconds", ylabel=unit)
    for t in {round(t) for t, _ in run.air.faults}:
        axes.axvline(t, color=GREY, linestyle=":", linewidth=0.6)
    return figure, axes


def _finish(figure: Figure, axes: Axes) -> Figure:
    axes.set_ylim(bottom=0)
    figure.legend(loc="outside upper right", ncols=4, frameon=False)
    return figure


def _utility(audit: Audit) -> Figure:
    assert audit.utility
    figure, axes = _over_time(audit.run, "utility")
    times = timeline(audit.run.duration_s)
    axes.plot(times, audit.utility.optimum.sample(times), color=ORANGE, label="optimum")
    axes.plot(times, audit.utility.delivered.sample(times), color=BLUE, label="delivered")
    return _finish(figure, axes)


def _by_second(run: Run, kind: type[_Line]) -> dict[float, list[_Line]]:
    seconds: dict[float, list[_Line]] = defaultdict(list)
    for line in run.each(kind):
        seconds[line.t].append(line)
    return seconds


def _delivered(run: Run) -> Figure:
    figure, axes = _over_time(run, "Mbps")
    seconds = _by_second(run, Packets)
    axes.plot(list(seconds), list(map(delivered_mbit, seconds.values())), color=BLUE, label="delivered")
    return _finish(figure, axes)


def _loss(run: Run) -> Figure:
    figure, axes = _over_time(run, "% lost")
    seconds = _by_second(run, Packets)
    for layers, colour, label in (UPPER, ORANGE, "upper layers"), (BASE, RED, "base layers"):
        percent = [100 * (loss(lines, layers) or 0) for lines in seconds.values()]
        axes.plot(list(seconds), percent, color=colour, label=label)
    return _finish(figure, axes)


def _control(run: Run) -> Figure:
    figure, axes = _over_time(run, "% of the air")
    seconds = _by_second(run, Airtime)
    percents = [[100 * line.control for line in lines] for lines in seconds.values()]
    axes.plot(list(seconds), list(map(max, percents)), color=ORANGE, label="busiest relay")
    axes.plot(list(seconds), list(map(fmean, percents)), color=BLUE, label="mean")
    return _finish(figure, axes)


def _fullest(run: Run) -> Figure:
    figure, axes = _over_time(run, "load")
    axes.plot(timeline(run.duration_s), peaks(greatest(run.loads.values()), run.duration_s), color=BLUE, label="load")
    axes.axhline(CEILING, color=RED, linestyle="--", linewidth=1, label="95%")
    return _finish(figure, axes)


def _states(run: Run) -> Figure:
    figure, axes = _over_time(run, "streams")
    times, streams = timeline(run.duration_s), run.streams.values()
    counts = {
        "active": total(stream.active for stream in streams),
        "stalled": total(stream.while_in(State.STALLED) for stream in streams),
        "preempted": total(s.while_in(State.PREEMPTED) & Signal.during(0, s.stop.event.t) for s in streams),
        "refused": total(Signal.during(s.opening.answered, s.stop.event.t) for s in streams if s.refused),
    }
    axes.stackplot(
        times, [each.sample(times) for each in counts.values()], labels=counts, colors=[SKY, ORANGE, RED, GREY]
    )
    return _finish(figure, axes)


def _rates(run: Run) -> Figure:
    figure, axes = _over_time(run, "Mbps")
    times = timeline(run.duration_s)
    mbps = np.array([stream.kbps.sample(times) / 1000 for stream in run.streams.values()]).reshape(-1, POINTS).T
    bands = np.array([np.percentile(now[now > 0] if now.any() else [0], [10, 25, 50, 75, 90]) for now in mbps]).T
    axes.fill_between(times, bands[0], bands[4], color=SKY, alpha=0.3, linewidth=0, label="10% to 90%")
    axes.fill_between(times, bands[1], bands[3], color=SKY, alpha=0.7, linewidth=0, label="25% to 75%")
    axes.plot(times, bands[2], color=BLUE, label="median")
    return _finish(figure, axes)


def _map(run: Run) -> Figure:
    figure = Figure((WIDE[0], 4.2), layout="constrained")
    axes = figure.subplots()
    where = {site.id: (site.x_m / 1000, site.y_m / 1000) for site in run.scenario.relays}
    ends = [(where[link.a], where[link.b]) for link in run.air.links]
    loads = {link: load.integral(0, run.duration_s) / run.duration_s for link, load in run.crowding.items()}
    busy = sorted(loads, key=loads.__getitem__)
    coloured = LineCollection([ends[link] for link in busy], array=[loads[link] for link in busy], cmap="viridis_r")
    coloured.set(clim=(0, 1), linewidth=2)
    axes.add_collection(LineCollection(ends, colors="#cccccc", linewidths=0.6))
    axes.add_collection(coloured)
    axes.autoscale()
    axes.set_aspect("equal", adjustable="datalim")
    axes.set(xlabel="km", ylabel="km")
    figure.colorbar(coloured, label="mean load")
    return figure


def _starts(run: Run) -> Figure:
    figure = Figure((WIDE[0], 2.2), layout="constrained")
    axes = plain(figure.subplots())
    waits = [stream.opening.acknowledged - stream.opening.sent for stream in run.streams.values()]
    axes.hist([wait for wait in waits if wait < inf], bins=50, color=BLUE)
    axes.set(xlabel="seconds", ylabel="starts", xlim=(0, None))
    return figure
