"""Plays small still meshes with coarse ladders, and prints each design's share of the optimum from 30 s on.

    lumpy.py TOOLS FIRST_SEED LAST_SEED stewards|peers [knob=value ...]      (TOOLS has an independent generator and judge)
"""

import multiprocessing
import os
import sys

sys.path[:0] = [sys.argv[1], sys.argv[1] + "/referee"]
import mesh
import valley
from judge import Judge


def share(seed):
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # the solver prints
    scenario = valley.make("lumpy", seed)
    judge = Judge(scenario, mesh.play(sys.argv[4], scenario, sys.argv[5:])[1])
    judge.check_overload(), judge.check_queues(), judge.check_admission(), judge.check_preemption()
    judge.check_utility(lambda solve, problems: [solve(*each) for each in problems[:-48]] + [0] * 48)
    return judge.figures.get("calm_share", 1), seed, sorted(set(judge.broken) - {"optimum"})


with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
    shares = sorted(pool.map(share, range(int(sys.argv[2]), int(sys.argv[3]) + 1)))
print(*sys.argv[4:], f"{sum(each[0] < 0.95 for each in shares)} of {len(shares)} under 95%; lowest", shares[:4], "other breaches", [each for each in shares if each[2]])
