"""The commands that judge runs."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

app = typer.Typer()

ScenarioFile = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file.")]
RecordFile = Annotated[Path, typer.Argument(metavar="RECORD", help="The record of a run of it.")]
Cores = Annotated[int | None, typer.Option(min=1, help="How many cores to use.", show_default="all")]


@app.command()
def audit(
    scenario_file: ScenarioFile,
    record_file: RecordFile,
    json: Annotated[bool, typer.Option("--json", help="Print JSON in place of the table.")] = False,
    optimum: Annotated[bool, typer.Option(help="Solve the optimum, which takes most of the time.")] = True,
    cores: Cores = None,
) -> None:
    """Check a record against every promise, and print its figures. Exits 1 if a promise is broken."""
    from rich.console import Console

    from airfare.lab import audit, record, scenario
    from airfare.lab.audit.table import render

    played = scenario.load(scenario_file)
    lines = record.read(record_file, played)
    with Console(stderr=True).status("Auditing"):
        verdict = audit.audit(played, lines, optimum=optimum, cores=cores)
    if json:
        broken = {promise: len(cases) for promise, cases in verdict.broken.items()}
        typer.echo(msgspec.json.encode({"broken": broken, **msgspec.to_builtins(verdict)}))
    else:
        Console().print(render(verdict))
    raise typer.Exit(bool(verdict.broken))
