"""Draws each viewer's picture under each way of sharing, with a panel for each evening."""

from collections.abc import Mapping
from pathlib import Path
from statistics import fmean

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from airfare_lab.packets.compare import TITLES, Rows
from airfare_lab.packets.script import Sharing
from airfare_lab.report.plots import BLUE, GREY

PANEL_INCHES = 3.9, 3.3


def draw(evenings: Mapping[str, Rows], path: Path) -> None:
    width, height = PANEL_INCHES
    figure = Figure((1.6 + width * len(evenings), height), layout="constrained")
    panels = figure.subplots(1, len(evenings), sharey=True, squeeze=False)[0]
    for panel, (name, rows) in zip(panels, evenings.items(), strict=True):
        _draw_evening(panel, rows)
        panel.set_title(name)
    figure.supxlabel("VMAF at the screen. A dot is one viewer, and a bar is the mean of them all.", fontsize="medium")
    figure.savefig(path, dpi=130)


def _draw_evening(panel: Axes, rows: Rows) -> None:
    for place, (sharing, runs) in enumerate(rows.items()):
        colour = BLUE if sharing is Sharing.AIRFARE else GREY
        viewers = [fmean(each.quality for each in same) for same in zip(*(run.viewings for run in runs), strict=True)]
        panel.plot(viewers, [place] * len(viewers), "o", color=colour, alpha=0.45, markeredgewidth=0)
        panel.vlines(mean := fmean(viewers), place - 0.22, place + 0.22, colour, linewidth=2.5)
        panel.text(mean, place - 0.27, f"{mean:.1f}", color=colour, ha="center", va="bottom", fontsize="small")
    panel.set_yticks(range(len(rows)), [TITLES[sharing] for sharing in rows])
    panel.set_ylim(len(rows) - 0.5, -0.75)
    panel.spines[["top", "right", "left"]].set_visible(False)
    panel.tick_params(left=False)
