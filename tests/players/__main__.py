"""Runs every player, prints a table in Markdown, and exits with 1 if a case fails with no excuse."""

import argparse
import math
import os
import re
import shutil
import signal
import sys
from pathlib import Path

from tests.players import footage, trial, village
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
PLAYERS_A_CORE = 8


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.players", description=__doc__)
    parser.add_argument("--only", default="", help="a pattern for the cases to run, such as 'VLC.*live' or 'village'")
    parser.add_argument("--compare", action="store_true", help="also run from nginx the cases that pass")
    parser.add_argument("--logs", type=Path, default=Path("out/players"), help="a folder, which is emptied first")
    options = parser.parse_args()
    logs = options.logs.resolve()
    shutil.rmtree(logs, ignore_errors=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the players end too.
    footage.prepare()

    ours = _run([case for case in CASES if re.search(options.only, str(case))], logs / "origin", plain=False)
    plain = _run([case for case in ours if ours[case].failures or options.compare], logs / "nginx", plain=True)
    print("\n| player | admitted | first frame | frozen: " + " | ".join(PHASES) + " | Mbps | verdict |")
    print("| --- " * (5 + len(PHASES)) + "|")
    for case, outcome in ours.items():
        print(_row(str(case), outcome, _verdict(case, outcome, plain.get(case))))
        if case in plain:
            print(_row("↳ from nginx", plain[case], _failed(plain[case].failures) or "passes"))
    passed = not any(_unexcused(case, outcome, plain.get(case)) for case, outcome in ours.items())

    if re.search(options.only, "village"):
        shared = village.run(logs / "village")
        passed &= shared.passed
        print(
            f"\n{len(shared.mbps)} live viewers behind one path got {min(shared.mbps):.2f} to {max(shared.mbps):.2f}"
            f" Mbps, at no less than {min(shared.speeds):.2f} of real time. The path carried {shared.path_mbps:.2f}"
            f" Mbps, in these streams: {', '.join(shared.streams)}."
            "\nTwo more watched in browsers, and then the village's origin was killed."
        )
        for player, (before_s, after_s) in shared.frozen_s.items():
            print(f"{player} froze for {before_s:.1f} s before that, and for {after_s:.1f} s after.")
    return 0 if passed else 1


def _run(cases: list[Case], logs: Path, plain: bool) -> dict[Case, Outcome]:
    rounds = math.ceil(len(cases) / (PLAYERS_A_CORE * len(os.sched_getaffinity(0))))
    outcomes: dict[Case, Outcome] = {}
    for number in range(rounds):
        some = cases[number * len(cases) // rounds : (number + 1) * len(cases) // rounds]
        print(f"Playing {len(some)} cases from {logs.name}, for about 5 minutes.", file=sys.stderr)
        outcomes |= trial.run(some, plain, logs / str(number + 1))
        for case in some:
            print(_row(str(case), outcomes[case], _failed(outcomes[case].failures)), file=sys.stderr)
    return outcomes


def _unexcused(case: Case, outcome: Outcome, plain: Outcome | None) -> set[str]:
    """What a player also fails from nginx is its own fault, except a fade in which the origin chose for it."""
    excused = plain.failures if plain else set()
    return outcome.failures - (excused - {"fade"} if case.form == "server-chosen" else excused)


def _verdict(case: Case, outcome: Outcome, plain: Outcome | None) -> str:
    if unexcused := _unexcused(case, outcome, plain):
        return f"**{_failed(unexcused)}**"
    return f"excused: {_failed(outcome.failures)}, as from nginx" if outcome.failures else "passes"


def _failed(phases: set[str]) -> str:
    return "fails the " + " and ".join(phase for phase in PHASES if phase in phases) if phases else ""


def _row(name: str, outcome: Outcome, verdict: str) -> str:
    def seconds(value: float | None) -> str:
        return "-" if value is None else f"{value:.1f}"

    frozen = ["for good" if phase == outcome.died_in else seconds(outcome.frozen_s[phase]) for phase in PHASES]
    cells = [name, seconds(outcome.admitted_s), seconds(outcome.first_frame_s), *frozen, f"{outcome.mbps:.1f}", verdict]
    return "| " + " | ".join(cells) + " |"


sys.exit(main())
