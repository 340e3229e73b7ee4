"""Formats a verdict for the terminal."""

from msgspec.structs import asdict
from rich import box
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from airfare_lab.audit.verdict import Verdict

SHOWN = 3  # cases of each broken promise

PROMISES = {
    "overload": "every group is at or under 95% within 2 s of a change",
    "queue": "no link's buffer overflows",
    "base": "streams run at whole layers, on their routes",
    "squeezed": "no stream is admitted where its base layer does not fit",
    "refusal": "no start is refused while there is room",
    "preemption": "streams are preempted only by need, and by rank",
    "resume": "a preempted stream comes back when it fits",
    "stale": "a stream that is cut off is reported stalled",
    "stall": "a stalled stream resumes when it can",
    "version": "no sender applies an older update after a newer one",
    "durability": "an acknowledged start, stop or cap survives",
    "prices": "a restarted relay resumes from its saved prices",
    "answer": "every request is answered",
    "optimum": "after 30 s of steady state, utility is within 5% of the optimum",
    "driver": "the record is complete and on time",
}
FIGURES = {
    "picture": "delivered utility over the all-knowing optimum's",
    "served": "share of wanted stream-time spent active",
    "loss": "share of video packets that did not arrive within 1 s",
    "base_loss": "the same, of base layers",
    "delivered_mbps": "video that reached viewers",
    "control_air": "share of the mean relay's busiest channel taken by control",
    "queue_s": "longest backlog",
    "reaction_s": "slowest reaction to a fall in capacity",
    "spell_max_s": "longest unbroken time for which a group was over 95%",
    "overfull": "share of stream-time in a group loaded over 1",
    "switches": "layer changes per stream-minute",
    "seen_switches": "layer changes that reach the viewer, per stream-minute",
    "undone": "share of raises that are taken back within 4 s",
    "outages": "stalls and preemptions per stream-minute",
    "start_p50_s": "median wait for a start",
    "start_p99_s": "wait of the slowest 1% of starts",
    "calm_share": "lowest share of the optimum after 30 s of steady state",
    "settle_95_s": "time to stay over 95% of the optimum, in steady state",
    "settle_99_s": "time to stay over 99% of the optimum, in steady state",
    "control_kbps": "control traffic of the mean relay",
    "control_kbps_max": "control traffic of the busiest relay",
    "syncs_per_min": "disk syncs of the mean relay",
    "syncs_per_min_max": "disk syncs of the busiest relay",
    "cpu_percent": "processor time of the mean relay",
    "cpu_percent_max": "processor time of the busiest relay",
    "pss_mb": "memory of the mean relay",
    "pss_mb_max": "memory of the largest relay",
    "streams": "streams asked for",
    "refused": "starts refused",
    "preempted": "streams preempted",
    "stranded": "streams left stalled at the end, on a route that is whole",
    "priced_restarts": "restarts at which saved prices were checked",
}


def figure_rows(verdict: Verdict) -> list[tuple[str, str, str]]:
    """Name, value and meaning of each figure that the run has."""
    figures = asdict(verdict.figures).items()
    return [(name, f"{value:.4g}", FIGURES[name]) for name, value in figures if value is not None]


def exemption(verdict: Verdict, name: str) -> str:
    """What to show for a promise that the run is not held to."""
    return f"excused {len(verdict.excused[name])}x" if name in verdict.excused else "not judged"


def headline(verdict: Verdict) -> str:
    outcome = (
        f"broken promises ({', '.join(verdict.broken)})" if verdict.broken else "every promise that was judged is kept"
    )
    excused = ", ".join(name for name, cases in verdict.excused.items() if cases)
    return f"{verdict.scenario}: {outcome}" + (f"; bad air excuses breaches of {excused}" if excused else "")


def render(verdict: Verdict) -> RenderableType:
    promises = Table("promise", "verdict", "", box=box.SIMPLE_HEAD)
    for name, meaning in PROMISES.items():
        if (cases := verdict.breaches.get(name)) is None:
            promises.add_row(name, exemption(verdict, name), meaning, style="dim")
        elif cases:
            shown = "\n".join(f"at {case.t:.2f} s: {case.what}" for case in cases[:SHOWN])
            promises.add_row(name, f"BROKEN {len(cases)}x", Text(shown), style="red")
        else:
            promises.add_row(name, "[green]kept", meaning)
    figures = Table("figure", "value", "", box=box.SIMPLE_HEAD)
    for row in figure_rows(verdict):
        figures.add_row(*row)
    return Group(promises, figures, Text(headline(verdict), style="bold red" if verdict.broken else "bold green"))
