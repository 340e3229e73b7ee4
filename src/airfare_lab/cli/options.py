"""Arguments and options that several commands take."""

import os
from pathlib import Path
from typing import Annotated

import typer

ScenarioFile = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A .json or .json.gz file.")]
RecordToRead = Annotated[Path, typer.Argument(metavar="RECORD", help="The record of a run of it.")]
Jobs = Annotated[int | None, typer.Option("--jobs", "-j", min=1, help="Cores to use.", show_default="all")]


def known_policy(name: str) -> str:
    from airfare_lab.policies import POLICIES

    if name not in POLICIES:
        raise typer.BadParameter(f"choose from {', '.join(POLICIES)}")
    return name


PolicyName = Annotated[str, typer.Option(callback=known_policy, help="The relays' policy. See `airfare compare`.")]


def cores(jobs: int | None) -> int:
    return jobs or (len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1)
