"""Finds the commit on which each saved chaos run failed, shrinks the run there, and gives its faults cues.

    python replace_trials.py WORK JOBS [NAME ...]

The relays and the simulator are the old commit's. The judge is today's. A smaller scenario is kept only if it still
breaks the same promise there, and if GOOD, the last commit with the saved runs, does no worse on it than on the whole.
"""

import gc
import json
import multiprocessing
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

from msgspec import convert, to_builtins
from msgspec.structs import replace

from airfare_lab import record
from airfare_lab.audit.run import Breach
from airfare_lab.chaos import cues
from airfare_lab.chaos.judge import is_lateness, judge
from airfare_lab.chaos.shrink import Shrinker, Verdict
from airfare_lab.chaos.trial import Trial, load_trial, save_trial
from airfare_lab.scenario import Scenario, StreamEvent, check

GOOD = "938e6bbb"
WORK = Path(os.environ.get("WORK") or sys.argv[1])
BUDGET_S = float(os.environ.get("BUDGET_S", "150"))
RUNNER = Path(__file__).with_name("old_commit.py")
MILDEST_LAST = ["driver", "recovery", "answer", "resume", "stall", "stale", "waiting", "late"]


def git(*words):
    return subprocess.check_output(["git", *words], text=True).strip()


class Commit:
    def __init__(self, name):
        self.name = git("rev-parse", "--short=8", name)
        folder = WORK / "at" / self.name
        if not folder.exists():
            (mine := WORK / "at" / f"{self.name}.{os.getpid()}").mkdir(parents=True)
            subprocess.run(["tar", "x", "-C", mine], input=subprocess.check_output(["git", "archive", name, "src"]))
            subprocess.run(["mv", "-T", mine, folder], capture_output=True)
        command, env = [sys.executable, RUNNER, cues.__file__], os.environ | {"PYTHONPATH": str(folder / "src")}
        self.process = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def play(self, trial):
        """Returns the broken promises, the cues that were seen, and the record."""
        print(json.dumps(to_builtins(trial)), file=self.process.stdin, flush=True)
        answer = json.loads(self.process.stdout.readline() or '{"error": "cannot run"}')
        if "error" in answer:
            return {"error": [Breach(0, answer["error"][-300:])]}, {}, []
        seen = {convert(cue, cues.Cue): t for cue, t in answer["seen"]}
        try:
            scenario = self.played = convert(answer["scenario"], Scenario)
            lines = convert(answer["lines"], list[record.Line], str_keys=True)
            check(scenario)
            broken = judge(trial, scenario, lines).broken
        except Exception as error:
            return {"error": [Breach(0, repr(error))]}, seen, []
        if answer["missed"]:
            broken["cue"] = [Breach(0, str(answer["missed"]))]
        return broken, seen, lines

    @property
    def processor_s(self):
        return sum(map(int, Path(f"/proc/{self.process.pid}/stat").read_text().split()[13:15])) / 100

    def close(self):
        self.process.stdin.close()
        self.process.wait()


def saved_runs():
    """Yields each saved run, and each variant of one that a test played."""
    for path in git("ls-tree", "-r", "--name-only", GOOD, "tests/lab/chaos").split():
        if path.endswith(".trial.json"):
            name, trial = Path(path).name.split(".")[0], convert(json.loads(git("show", f"{GOOD}:{path}")), Trial)
            yield name, path, trial
            seeds = {"a-crash-just-after-a-fade": [28, 95], "911305654": [1]}.get(name, [])
            for seed in seeds:
                yield f"{name}+{seed}", path, replace(trial, scenario=replace(trial.scenario, seed=seed))
            if name == "910604872":
                two = (x for x in trial.scenario.events if isinstance(x, StreamEvent) and x.stream in ("s2", "s4"))
                scenario = replace(trial.scenario, events=tuple(two), duration_s=80)
                yield f"{name}+two", path, replace(trial, scenario=scenario)


def worst(promises):
    return min(promises, key=lambda name: (MILDEST_LAST.index(name) if name in MILDEST_LAST else -1, name))


def locate(path, trial, good, today):
    """Returns the newest commit, from the one that saved the run, on which it broke something that GOOD keeps."""
    saved_by = git("log", "--follow", "--diff-filter=A", "--format=%h", GOOD, "--", path).split()[-1]
    own = [trial.scenario.seed]
    attempts = [(back, own) for back in (0, 1, 3, 8, 20)] + [(1, range(1, 3))]
    for back, seeds in attempts:
        commit = Commit(f"{saved_by}~{back}")
        for seed in seeds:
            seeded = replace(trial, scenario=replace(trial.scenario, seed=seed))
            mended = commit.play(seeded)[0].keys() - today.keys() - {"error"}
            if mended and good.play(seeded)[0].keys() <= today.keys():
                return commit, worst(mended), seeded
        commit.close()
    return None, None, trial


def replace_one(name, trial, bad, good, promise, allowed):
    def oracle(candidate):
        broken, seen, _ = bad.play(candidate)
        if promise not in broken or broken.keys() & {"cue", "error"}:
            return Verdict(None, seen)
        if not (broken if bad is good else good.play(candidate)[0]).keys() <= allowed:
            return Verdict(None, seen)
        return Verdict(broken[promise][0].t, seen)

    if (earlier := WORK / "small" / f"{name}.json").exists():  # A second pass goes on from the first.
        bad.play(so_far := load_trial(earlier))
        if oracle(so_far := replace(so_far, scenario=bad.played, cued=())).failed_at is not None:
            trial = so_far

    def spent_s():
        return time.process_time() + sum(each.processor_s for each in {bad, good})

    deadline = spent_s() + BUDGET_S
    small = Shrinker(trial, oracle, lambda: spent_s() < deadline).shrink()
    broken, _, lines = bad.play(small)
    others = [bad.play(replace(small, scenario=replace(small.scenario, seed=seed)))[0] for seed in range(101, 106)]
    save_trial(small, WORK / "small" / f"{name}.json")
    return {
        "name": name,
        "commit": bad.name,
        "promise": promise,
        "what": broken[promise][0].what,
        "t": broken[promise][0].t,
        "only_late": promise in ("late", "waiting") or is_lateness(promise, broken[promise][0], lines),
        "other_seeds": sum(promise in each for each in others),
        "on_good": sorted(good.play(small)[0]),
        "ran_out_of_time": spent_s() > deadline,
    }


def handle(job):
    name, path, trial = job
    gc.set_threshold(100_000)
    rows, good, bad = [], Commit(GOOD), None
    try:
        today = good.play(trial)[0]
        if today.keys() <= {"late", "waiting"}:
            bad, promise, seeded = locate(path, trial, good, today)
        if bad:
            rows.append(replace_one(name, seeded, bad, good, promise, today.keys()))
        if today:
            rows.append(replace_one(f"{name}.open", trial, good, good, worst(today), today.keys()))
    except Exception:
        rows.append({"name": name, "error": traceback.format_exc()[-600:]})
    for commit in filter(None, (good, bad)):
        commit.close()
    return rows or [{"name": name, "commit": None}]


if __name__ == "__main__":
    (WORK / "small").mkdir(parents=True, exist_ok=True)
    jobs = [job for job in saved_runs() if job[0] in sys.argv[3:] or not sys.argv[3:]]
    jobs.sort(key=lambda job: len(job[2].scenario.events))
    with multiprocessing.Pool(int(sys.argv[2])) as pool:
        for rows in pool.imap_unordered(handle, jobs):
            for row in rows:
                print(json.dumps(row), flush=True)
