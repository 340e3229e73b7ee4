"""Runs every player, prints a table in Markdown, and exits with 1 if a case fails with no excuse."""

import argparse
import math
import os
import re
import shutil
import signal
import sys
from dataclasses import replace
from pathlib import Path

from airfare_lab.harness.namespace import Namespace, what_is_missing
from tests.players import footage, neighbours, trial, village
from tests.players.trial import PHASES, Case, Outcome

FORMS = [
    ("hls.js", "HLS"),
    ("dash.js", "DASH"),
    ("Shaka", "DASH"),
    ("VLC", "HLS"),
    ("VLC", "DASH"),
    ("GStreamer", "HLS"),
    ("GStreamer", "DASH"),
    ("GStreamer", "server-chosen"),
    ("mpv", "server-chosen"),
    ("ffplay", "server-chosen"),
]
CASES = [
    *(Case(player, form, live=False) for player, form in FORMS),
    Case("hls.js", "HLS", live=False, proxied=True),
    *(Case(player, form, live=True) for player, form in FORMS),
    Case("GStreamer", "DASH", live=True, timeline=False),
]
ROUND_TRIPS_S = 0, 0.2, 0.6
PLAYERS_A_CORE, MOST_PLAYERS = 3, 24
"""At once. One process carries the packets of them all, so more cores do not help beyond that."""


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.players", description=__doc__)
    parser.add_argument("--only", default="", help="a pattern for the cases to run, such as 'VLC.*0.6' or 'village'")
    # Gains nginx's figures beside the origin's; that gain was not measured. Off because it plays every case twice. Turn
    # it on to tell a player's fault from the origin's. See journal/the-origin-on-real-paths.md.
    parser.add_argument("--compare", action="store_true", help="also run every case from nginx")
    parser.add_argument("--logs", type=Path, default=Path("out/players"), help="a folder, which is emptied first")
    options = parser.parse_args()
    if missing := what_is_missing():
        parser.error(missing)
    logs = options.logs.resolve()
    shutil.rmtree(logs, ignore_errors=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the players end too.
    footage.prepare()
    with Namespace().entered():
        return 0 if _try_all(options, logs) else 1


def _try_all(options: argparse.Namespace, logs: Path) -> bool:
    cases = [replace(case, round_trip_s=round_trip_s) for round_trip_s in ROUND_TRIPS_S for case in CASES]
    passed = _try_players([case for case in cases if re.search(options.only, str(case))], logs, options.compare)
    for round_trip_s in ROUND_TRIPS_S:
        if re.search(options.only, name := f"village, {round_trip_s:g} s"):
            outcome = village.run(logs / name, round_trip_s)
            print(f"\n{name}: {'passes' if outcome.passed else '**fails**'}\n{outcome}", flush=True)
            passed &= outcome.passed
    if re.search(options.only, "neighbours"):
        passed &= neighbours.run(logs / "neighbours")
    return passed


def _try_players(cases: list[Case], logs: Path, compare: bool) -> bool:
    """Each phase that a player fails is played again from nginx by itself, where nothing earlier can kill it."""
    ours = _run(cases, logs / "origin", plain=False)
    controls = [replace(case, only=phase) for case in cases for phase in sorted(ours[case].failures)]
    plain = _run(controls + cases * compare, logs / "nginx", plain=True)
    if cases:
        print("\n| player | admitted | first frame | frozen: " + " | ".join(PHASES) + " | Mbps | granted | verdict |")
        print("| --- " * (6 + len(PHASES)) + "|")
    for case, outcome in ours.items():
        print(_row(str(case), outcome, _verdict(case, outcome, plain)))
        for control in plain:
            if replace(control, only=None) == case:
                name = f"↳ from nginx, only the {control.only}" if control.only else "↳ from nginx"
                print(_row(name, plain[control], _failed(plain[control].failures) or "passes"))
    return not any(_unexcused(case, outcome, plain) for case, outcome in ours.items())


def _run(cases: list[Case], logs: Path, plain: bool) -> dict[Case, Outcome]:
    rounds = math.ceil(len(cases) / min(MOST_PLAYERS, PLAYERS_A_CORE * len(os.sched_getaffinity(0))))
    outcomes: dict[Case, Outcome] = {}
    for number in range(rounds):
        some = cases[number * len(cases) // rounds : (number + 1) * len(cases) // rounds]
        print(f"Playing {len(some)} cases from {logs.name}, for about 5 minutes.", file=sys.stderr)
        outcomes |= trial.run(some, plain, logs / str(number + 1))
        for case in some:
            print(_row(str(case), outcomes[case], _failed(outcomes[case].failures)), file=sys.stderr)
    return outcomes


def _unexcused(case: Case, outcome: Outcome, plain: dict[Case, Outcome]) -> set[str]:
    """What a player also fails from nginx is its own fault, except a fade in which the origin chose for it."""
    excused = {phase for phase in outcome.failures if phase in plain[replace(case, only=phase)].failures}
    return outcome.failures - (excused - {"fade"} if case.form == "server-chosen" else excused)


def _verdict(case: Case, outcome: Outcome, plain: dict[Case, Outcome]) -> str:
    if unexcused := _unexcused(case, outcome, plain):
        return f"**{_failed(unexcused)}**"
    return f"excused: {_failed(outcome.failures)}, as from nginx" if outcome.failures else "passes"


def _failed(phases: set[str]) -> str:
    return "fails the " + " and ".join(phase for phase in PHASES if phase in phases) if phases else ""


def _row(name: str, outcome: Outcome, verdict: str) -> str:
    def seconds(value: float | None) -> str:
        return "-" if value is None else f"{value:.1f}"

    frozen = ["for good" if phase == outcome.died_in else seconds(outcome.frozen_s[phase]) for phase in PHASES]
    cells = [name, seconds(outcome.admitted_s), seconds(outcome.first_frame_s), *frozen]
    cells += [f"{outcome.mbps:.1f}", f"{outcome.granted_mbps:.1f}", verdict]
    return "| " + " | ".join(cells) + " |"


sys.exit(main())
