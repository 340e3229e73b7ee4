"""Joining what several machines recorded of one run."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from airfare_lab import record
from airfare_lab.files import BadFile, read_text
from airfare_lab.scenario import Fault, Scenario, check


def join(parts: Sequence[Sequence[record.Line]]) -> list[record.Line]:
    """The machines' clocks are taken to agree."""
    lines = sorted((line for part in parts for line in part), key=lambda line: line.t)
    ends = [line for line in lines if isinstance(line, record.End)]
    if len(ends) != len(parts):
        raise BadFile("each part must have one `end` line")
    return [*(line for line in lines if not isinstance(line, record.End)), record.End(lines[-1].t)]


def read_faults(path: Path, scenario: Scenario) -> list[Fault]:
    try:
        faults = msgspec.json.decode(read_text(path), type=list[Fault])
        check(add_faults(scenario, [], faults)[0])
    except ValueError as error:
        raise BadFile(f"{path}: {error}") from None
    return faults


def add_faults(
    scenario: Scenario, lines: Sequence[record.Line], faults: Sequence[Fault]
) -> tuple[Scenario, list[record.Line]]:
    """The scenario and the record as they would be had these faults been planned, so that an audit knows of them."""
    events = [*scenario.events, *faults]
    struck = [record.Fault(fault.t, i) for i, fault in enumerate(faults, len(scenario.events))]
    amended = replace(scenario, events=tuple(sorted(events, key=lambda event: event.t)))
    return amended, record.renumbered(sorted([*struck, *lines], key=lambda line: line.t), events)
