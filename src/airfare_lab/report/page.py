"""One run as one HTML file, which needs no script and no network."""

from html import escape
from importlib.resources import files
from io import StringIO
from string import Template

from matplotlib import rc_context

from airfare_lab.audit import Audit, Verdict
from airfare_lab.audit.table import PROMISES, exemption, figure_rows, headline
from airfare_lab.report.plots import Plot, plots

SHOWN = 10  # cases of each broken promise


def page(audit: Audit) -> str:
    scenario, verdict = audit.run.scenario, audit.verdict
    return Template(files(__package__).joinpath("page.html").read_text("utf-8")).substitute(
        name=escape(scenario.name),
        headline=escape(headline(verdict)),
        mood="broken" if verdict.broken else "kept",
        about=f"{len(scenario.relays)} relays, {len(scenario.links)} links and {verdict.figures.streams} streams "
        f"over {scenario.duration_s:g} s. Seed {scenario.seed}.",
        promises="".join(_promise(verdict, name) for name in PROMISES),
        figures="".join(f"<tr><th>{name}<td>{value}<td>{meaning}" for name, value, meaning in figure_rows(verdict)),
        plots="".join(map(_figure, plots(audit))),
    )


def _promise(verdict: Verdict, name: str) -> str:
    cases = verdict.breaches.get(name)
    if cases is None:
        return f"<tr><th>{name}<td>{exemption(verdict, name)}<td>{PROMISES[name]}"
    if not cases:
        return f'<tr><th>{name}<td class="kept">✓ kept<td>{PROMISES[name]}'
    shown = "".join(f"<li>at {case.t:.2f} s: {escape(case.what)}" for case in cases[:SHOWN])
    return f'<tr><th>{name}<td class="broken">✗ broken {len(cases)}x<td>{PROMISES[name]}<ul>{shown}</ul>'


def _figure(plot: Plot) -> str:
    drawn = StringIO()
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": plot.title}):
        plot.figure.savefig(drawn, format="svg", metadata=dict.fromkeys(["Creator", "Date", "Format", "Type"]))
    svg = drawn.getvalue()
    return f"<figure><h2>{plot.title}</h2><figcaption>{plot.caption}</figcaption>{svg[svg.index('<svg') :]}</figure>"
