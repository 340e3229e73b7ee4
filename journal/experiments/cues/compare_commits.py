"""Plays scenarios on one commit, with their events stretched in time by 0.7 to 1.3, and counts the failures.

    WORK=FOLDER python compare_commits.py COMMIT RUNS SCENARIO.json ...

A scenario that was shrunk while one commit had to pass it favours that commit. The stretch takes that advantage away.
"""

import sys
from collections import Counter
from pathlib import Path

from msgspec.structs import replace
from replace_trials import Commit

from airfare_lab.chaos.trial import load_trial

commit, runs = Commit(sys.argv[1]), int(sys.argv[2])
for path in map(Path, sys.argv[3:]):
    trial, outcomes = load_trial(path), Counter()
    for run in range(runs):
        stretch = 0.7 + 0.6 * run / (runs - 1)
        events = tuple(replace(event, t=event.t * stretch) for event in trial.scenario.events)
        duration_s = trial.scenario.duration_s * 1.3
        scenario = replace(trial.scenario, seed=run, events=events, duration_s=duration_s)
        timetable = replace(trial.timetable, steady_from=duration_s, duration_s=duration_s)
        broken, _, _ = commit.play(replace(trial, scenario=scenario, timetable=timetable))
        outcomes[" ".join(sorted(broken)) or "kept"] += 1
    print(commit.name, path.stem, dict(outcomes), flush=True)
