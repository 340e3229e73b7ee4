"""How long does a start take beside busy, idle or dead neighbours that the radio keeps losing and finding?

    PYTHONPATH=. python journal/experiments/flickering_starts.py

Each line gives the median and the longest of four starts, at 5% loss, for one pattern of contacts and gaps.
"""

from itertools import accumulate, product
from random import Random
from statistics import median

from airfare_lab.scenario import Control, Crash, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import mesh, replies, start

PAIRS = ["ax"], ["ax", "by", "au"], ["ax", "ay", "bx", "by", "au", "bv"]
CONTACTS_AND_GAPS = ((0.1, 0.4), (0.1, 0.4)), ((0.1, 0.2), (1, 1.9)), ((0.1, 0.3), (2, 3)), ((0.3, 2), (0.3, 3))
RIVALS = [start(0, "xy", "r1"), start(0, "uv", "r2")]
EVENTS = {"busy": RIVALS, "idle": [], "dead": [*RIVALS, *(Crash(3, relay) for relay in "xyuv")]}


def start_takes_s(seed, pairs, contact_s, gap_s, events):
    rng, hears = Random(seed), []
    for pair in pairs:
        times = list(accumulate(rng.uniform(*(contact_s if n % 2 else gap_s)) for n in range(300)))
        hears.append(Hearing(*pair, 1, tuple(zip(times[::2], times[1::2], strict=True))))
    more = {"hears": tuple(hears), "duration_s": 26, "control": Control(160, 20, 0.05), "seed": seed}
    lines = Simulation(mesh(["ab", "xy", "uv"], *events, start(6, "ab"), **more)).finish()
    return next((reply.t - 6 for reply in replies(lines) if reply.event == len(events)), float("inf"))


if __name__ == "__main__":
    for pairs, (contact_s, gap_s) in product(PAIRS, CONTACTS_AND_GAPS):
        print(f"{len(pairs)} pairs, contacts of {contact_s} s, gaps of {gap_s} s:", end="")
        for kind, events in EVENTS.items():
            times = [start_takes_s(seed, pairs, contact_s, gap_s, events) for seed in range(4)]
            print(f"  {kind} {median(times):.1f}/{max(times):.1f}", end="")
        print()
