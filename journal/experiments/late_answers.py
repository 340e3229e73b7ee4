"""Measures how close starts come to being answered late: `python late_answers.py KIND FIRST_SEED RUNS JOBS [FOLDER]`.

KIND is one of:
- `again`: the saved trials that were once late, with other seeds for the network, and their faults moved a little;
- `aimed`: chaos in a fair climate, with a backlog of short streams at two homes, which the saboteur then attacks;
- `chaos`: the runs of `airfare chaos`;
- `bursts`: the rough bursts of `tests/protocol/test_bursts.py`.

Runs that break a promise, or that have under a second to spare, are saved in FOLDER.
"""

import math
import multiprocessing
import sys
from collections import Counter
from pathlib import Path
from random import Random

from msgspec.structs import replace

from airfare_lab.audit import Audit
from airfare_lab.audit.answers import ANSWER_S, able_to_answer, allowed_s
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.chaos import batch
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.chaos.trial import Climate, Trial, draw_trial, load_trial, save_trial
from airfare_lab.scenario import Start, Stop
from airfare_lab.simulator.hazards import Hazards

ROOT = Path(__file__).parents[2]
ONCE_LATE = [910503411, 911305654, 911405481, 912305653, 912504205, 912600481, 913402145, 72102979]
ONCE_LATE += [301900776, 607200210, 204802810, 304600116, 606600613, 606800014, 606700168, 71900579]


def again(seed):
    trial = load_trial(ROOT / f"tests/lab/chaos/trials/{ONCE_LATE[seed % len(ONCE_LATE)]}.trial.json")
    rng, events = Random(seed), trial.scenario.events
    events = [replace(e, t=max(0, e.t - 0.3 * rng.random())) if isinstance(e, Start) else e for e in events]
    scenario = replace(trial.scenario, seed=seed, events=tuple(sorted(events, key=lambda event: event.t)))
    return batch.replay(replace(trial, scenario=scenario))


def aimed(seed):
    rng = Random(seed)
    while True:
        trial = draw_trial(rng.randrange(2**40))
        if trial.climate is Climate.FAIR and trial.scenario.control.hop_delay_ms >= 150:
            break
    scenario, timetable = trial.scenario, trial.timetable
    relays = [site.id for site in scenario.relays]
    homes, events = rng.sample(relays, 2), []
    for number in range(24):
        home = rng.choice([*homes, *homes, rng.choice(relays)])
        t, to = round(timetable.moment(rng), 2), rng.choice([relay for relay in relays if relay != home])
        events.append(Start(t, f"s{number}", home, to, "usual", rng.choice([0, 0, 0, 1])))
        if rng.random() < 0.7:
            events.append(Stop(round(t + rng.uniform(1, 8), 2), f"s{number}"))
    events = sorted((event for event in events if event.t <= timetable.steady_from), key=lambda event: event.t)
    usual_mbps = sorted(link.mbps[0][1] for link in scenario.links)[len(scenario.links) // 2] or 5
    scale = rng.uniform(2, 6) / usual_mbps
    links = [replace(link, mbps=tuple((t, round(mbps * scale, 3)) for t, mbps in link.mbps)) for link in scenario.links]
    trial = replace(trial, scenario=replace(scenario, seed=seed, links=tuple(links), events=tuple(events)))
    return batch._finish(trial, batch._stage(trial))


def bursts(seed):
    sys.path.append(str(ROOT))
    from tests.protocol.test_bursts import scramble

    scenario = scramble(seed, rough=True)
    end = scenario.duration_s
    return batch.replay(Trial(Climate.FAIR, Timetable(((0, end),), end, end, None), scenario, Hazards()))


def spare_times(outcome):
    """Yields, for each start that took over 3 s, the time that it had left when it was answered."""
    run = Audit(outcome.scenario, outcome.lines, optimum=False, cores=1).run
    bases = BaseLoads(run)
    for stream in run.streams.values():
        start = stream.opening
        if start.sent + 3 < start.answered < math.inf:
            able = able_to_answer(run, stream.start.home)
            since = max([t for t, _ in able.spans() if t <= start.answered], default=math.inf)
            if able.at(start.answered) and not outcome.trial.excuses("answer", start.answered):
                yield max(start.sent + allowed_s(bases, stream, start), since + ANSWER_S) - start.answered


def measure(seed):
    outcome = {"again": again, "aimed": aimed, "chaos": batch.run, "bursts": bursts}[sys.argv[1]](seed)
    least = min(spare_times(outcome), default=math.inf) if outcome.lines else math.inf
    if (outcome.broken or least < 1) and len(sys.argv) > 5:
        Path(sys.argv[5]).mkdir(parents=True, exist_ok=True)
        save_trial(outcome.trial, Path(sys.argv[5]) / f"{seed}.trial.json")
    counts = Counter(f"runs with under {limit} s to spare" for limit in (1, 2, 3) if least < limit)
    counts.update(f"runs that broke {promise}" for promise in outcome.broken)
    events = outcome.scenario.events
    replies = (line for line in outcome.lines if hasattr(line, "result") and isinstance(events[line.event], Start))
    counts.update(f"starts {line.result}" for line in replies)
    return seed, least, list(outcome.broken), counts


if __name__ == "__main__":
    first, runs, jobs = map(int, sys.argv[2:5])
    totals = Counter()
    with multiprocessing.get_context("fork").Pool(jobs, batch._prepare_worker) as pool:
        for seed, least, broken, counts in pool.imap(measure, range(first, first + runs)):
            totals += counts
            if broken or least < 1:
                print(seed, f"{least:.2f}", *broken, flush=True)
    print(*(f"{name}: {count}" for name, count in sorted(totals.items())), sep="\n")
