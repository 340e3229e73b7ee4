"""A comparison as a table and a plot."""

from matplotlib.figure import Figure

from airfare_lab.audit.run import CEILING
from airfare_lab.audit.utility import PICTURE_FROM_S
from airfare_lab.report import markdown
from airfare_lab.report.plots import BLUE, GREY, RED, peaks, plain, timeline
from airfare_lab.rivals.compare import OURS, Comparison

FIGURES = ("picture", "served", "overfull", "switches", "queue_s")
LEFT_OUT = (
    "Only airfare ran as a real protocol. The rivals ran in a model of delay alone: they know their groups for free,\n"
    "lose no datagram, save nothing, and an all-knowing gate admits and preempts for them. They do not thin streams.\n"
    "Each was tuned on this very scenario."
)


def table(comparison: Comparison) -> str:
    rows = [
        [result.name, result.setting, *markdown.cells(result.figures, FIGURES), markdown.promises(result.broken)]
        for result in comparison.results
    ]
    return markdown.table(["allocator", "setting", *FIGURES, "promises"], rows)


def tuning(comparison: Comparison) -> str:
    rows = [
        [trial.entry.name, trial.entry.setting, f"{trial.utility:.1f}", "kept" if trial.safe else "broken"]
        for trial in comparison.trials
    ]
    return markdown.table(["rival", "setting", "mean utility", "overload"], rows)


def plot(comparison: Comparison, duration_s: float) -> Figure:
    """A row for each allocator, on common scales."""
    figure = Figure((11, 0.8 + 1.25 * len(comparison.results)), layout="constrained")
    rows = figure.subplots(len(comparison.results), 2, sharex=True, sharey="col")
    times = timeline(duration_s)
    for result, (left, right) in zip(comparison.results, rows, strict=True):
        colour = BLUE if result.name == OURS else GREY
        plain(left).plot(times, result.share.sample(times), color=colour, linewidth=1)
        left.set_ylabel(result.name.replace(", ", ",\n"), rotation=0, ha="right", va="center")
        plain(right).plot(times, peaks(result.fullest, duration_s), color=colour, linewidth=1)
        right.axhline(CEILING, color=RED, linestyle="--", linewidth=1)
    rows[0, 0].set(
        title="Delivered utility over the optimum",
        ylim=(0.7, 1.03),
        xlim=(min(PICTURE_FROM_S, duration_s / 2), duration_s),
    )
    rows[0, 1].set(title="Load of the fullest group, against 95%", ylim=(0.5, 2.5))
    for axes in rows[-1]:
        axes.set_xlabel("seconds")
    return figure
