"""Plays each seed with airfare and without, side by side. It exits with 1 if a household was worse off."""

import argparse
import json
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from airfare_lab.harness.namespace import what_is_missing
from tests.soak.judge import call_complaints, complaints, mean
from tests.soak.run import play
from tests.soak.story import story_of


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first")
    parser.add_argument("--runs", type=int, default=3, help="played at once, on about a core each")
    parser.add_argument("--seconds", type=int, default=600)
    options = parser.parse_args()
    if missing := what_is_missing("tc", "nft"):
        parser.error(missing)
    folder, is_worse = Path(tempfile.mkdtemp(prefix="airfare-soak-")), False
    print(f"The logs, and each household's kbps in each second, go to {folder}.", flush=True)
    stories = {seed: story_of(seed, options.seconds) for seed in range(options.seed, options.seed + options.runs)}
    with ProcessPoolExecutor(2 * options.runs) as pool:
        runs = {
            seed: [pool.submit(play, story, folder / f"{seed}-{way}", way == "shaped") for way in ("shaped", "plain")]
            for seed, story in stories.items()
        }
        for seed, story in stories.items():
            shaped, unshaped = (run.result() for run in runs[seed])
            (folder / f"{seed}.json").write_text(json.dumps({"shaped": shaped, "unshaped": unshaped}))
            is_worse |= _report(seed, story, shaped, unshaped)
    return int(is_worse)


def _report(seed, story, shaped_run, unshaped_run):
    (shaped, shaped_calls), (unshaped, unshaped_calls) = shaped_run, unshaped_run
    print(f"\nseed {seed}:", ", ".join(f"{'-'.join(each.between)} {each.mbps} Mbps" for each in story.trunks))
    print(*story.faults, sep="\n")
    for number, home in enumerate(story.homes):
        busy = [second for spell in home.spells for second in spell]
        got, plain = (mean(run[number], busy or [0]) for run in (shaped, unshaped))
        print(f"{number} {home.use:8} at {home.at}: {got:6.0f} kbps, and {plain:6.0f} unshaped")
    found = [*complaints(story.homes, shaped, unshaped), *call_complaints(story.faults, shaped_calls, unshaped_calls)]
    print(*found or ["No household was worse off."], sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
