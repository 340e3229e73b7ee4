"""Plays scenarios on ns-3 under rival estimators and queues, and prints the figures of the second half of each run.

python journal/experiments/wifi_capacity.py village.json --design chosen,alone,holding --seed 1,2 --jobs 6
"""

import argparse
import math
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from itertools import pairwise, product
from pathlib import Path
from statistics import fmean

from msgspec.structs import replace

from airfare.model.stream import State
from airfare.radio.capacity.estimator import Estimator
from airfare.radio.capacity.health import Strain
from airfare_lab import record, scenario
from airfare_lab.audit.packets import BASE, EVERY, delivered_mbit, loss
from airfare_lab.wifi import World
from airfare_lab.wifi.medium import MARKED, Queues


class Told(Estimator):
    """Believes the driver."""

    def update(self, now, reading, use, nearby):
        self.health.take(now, reading)
        self.share = 1.0


class Derated(Estimator):
    """Keeps to the first share."""

    def update(self, now, reading, use, nearby):
        self.health.take(now, reading)


class Alone(Estimator):
    """Each link minds only its own queue."""

    def update(self, now, reading, use, nearby):
        super().update(now, reading, use, Strain.SLACK)


class Holding(Estimator):
    """A link cuts only for its own queue, but does not climb while another nearby is full."""

    def _make_way(self, now, use):
        pass


DESIGNS = {"chosen": Estimator, "told": Told, "derated": Derated, "alone": Alone, "holding": Holding}
QUEUES = {
    "chosen": MARKED,
    "flat": Queues((0,), (0,)),
    "two-priorities": Queues((3, 0), (3, 0)),
    "base-as-video": Queues((4, 0), (4, 0)),
    "upper-as-background": Queues((0, 1), (0, 1)),
    "af-after-6.8": Queues(*[(4, 4, 4, 4, 4, 4, 3)] * 2),
    "af-before-6.8": Queues(*[(4, 4, 4, 3, 3, 3, 2)] * 2),
}


def figures(plan, lines):
    begin, end = plan.duration_s / 2, plan.duration_s
    stops = {event.stream: event.t for event in plan.events if isinstance(event, scenario.Stop)}
    wanted_s = active_s = utility = switches = outages = 0
    for start in (event for event in plan.events if isinstance(event, scenario.Start)):
        ladder, until = dict(plan.ladders[start.ladder]), min(stops.get(start.stream, end), end)
        since = max(begin, start.t + 5)
        wanted_s += max(until - since, 0)
        rates = [line for line in lines if isinstance(line, record.Rate) and line.stream == start.stream]
        for rate, after in pairwise([*rates, None]):
            seconds = min(after.t if after else end, until) - max(rate.t, since)
            if rate.state is State.ACTIVE and seconds > 0:
                active_s += seconds
                utility += seconds * math.log(ladder[rate.kbps] / ladder[min(ladder)])
                switches += bool(after and after.state is State.ACTIVE and after.kbps != rate.kbps)
                outages += bool(after and after.state in (State.STALLED, State.PREEMPTED))
    packets = [line for line in lines if isinstance(line, record.Packets) and line.t > begin]
    airtimes = [line.control for line in lines if isinstance(line, record.Airtime) and line.t > begin]
    return (
        f"loss {loss(packets, EVERY):6.2%} base {loss(packets, BASE):6.2%}"
        f" Mbps {delivered_mbit(packets) / (end - begin):5.1f} utility {utility / (end - begin):5.2f}"
        f" served {active_s / wanted_s:.3f} switches {60 * switches / active_s:4.1f}"
        f" outages {60 * outages / active_s:.2f} control {fmean(airtimes):.1%}"
    )


def describe(world):
    """Each busy link: its share, its delay and its strain."""
    links = [
        f"{name}>{to} {each.share:.2f} {1000 * each.health.usual_delay_s:.0f}ms {each.health.strain}"
        for name, rooftop in world.rooftops.items()
        if rooftop.host.relay
        for interface in rooftop.interfaces.values()
        for to, each in interface.estimators.items()
        if to in rooftop.host.relay.uses()
    ]
    return " | ".join(links)


def play(path, design, queues, seed, keys, trace):
    plan = replace(scenario.load(path), seed=int(seed), **{key: True for key in keys.split("+") if key})
    name, notes = f"{path.stem} {design} {queues} {seed} {keys}".strip(), []
    with closing(World(plan, QUEUES[queues], DESIGNS[design])) as world:
        for second in range(1, math.ceil(plan.duration_s)):
            world.run_until(second)
            notes.append(f"{second} {describe(world)}\n")
        lines = world.finish()
    if trace:
        stem = name.replace(" ", "_")
        (trace / f"{stem}.txt").write_text("".join(notes))
        record.write(lines, trace / f"{stem}.jsonl")
    print(f"{name:44} {figures(plan, lines)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--design", default="chosen", help=", ".join(DESIGNS))
    parser.add_argument("--queues", default="chosen", help=", ".join(QUEUES))
    parser.add_argument("--seed", default="1")
    parser.add_argument("--keys", default="", help="any of rts, minstrel and bridged, joined by +")
    parser.add_argument("--trace", type=Path, help="a folder for records, and for each link's state each second")
    parser.add_argument("--jobs", type=int)
    args = parser.parse_args()
    choices = (option.split(",") for option in (args.design, args.queues, args.seed, args.keys))
    with ProcessPoolExecutor(args.jobs) as pool:
        for run in [pool.submit(play, *case, args.trace) for case in product(args.scenarios, *choices)]:
            run.result()


if __name__ == "__main__":
    main()
