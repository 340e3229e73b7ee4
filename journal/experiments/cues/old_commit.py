"""Plays trials with the relays and the simulator of whichever commit is on the path. Each line of input is a trial.

The cues are today's: the first argument is the path of `cues.py`.
"""

import gc
import importlib.util
import json
import sys
import traceback
from functools import partial
from types import SimpleNamespace

from msgspec import convert, to_builtins

from airfare.protocol.relay import Relay
from airfare_lab.scenario import Scenario
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards

spec = importlib.util.spec_from_file_location("cues", sys.argv[1])
cues = sys.modules["cues"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(cues)

watchers = []
old_watch, old_request = Simulation.watch, Relay.request


def watch(simulation, watcher, request_watcher=None):
    old_watch(simulation, watcher)
    watchers[:] = [request_watcher]


def request(relay, now, ticket, asked):
    watchers[0](SimpleNamespace(name=relay.name), ticket, asked)
    old_request(relay, now, ticket, asked)


Simulation.watch, Relay.request = watch, request


def play(trial):
    make_relay = []
    if trial["policy"] != "airfare":
        from airfare_lab.policies import POLICIES

        make_relay = [partial(Relay, policy=POLICIES[trial["policy"]]())]
    simulation = Simulation(convert(trial["scenario"], Scenario), convert(trial["hazards"], Hazards), *make_relay)
    for host in simulation.hosts.values():
        host.log_prices()
    prompter = cues.Prompter(simulation, convert(trial["cued"], list[cues.Cued]))
    simulation.run_until(simulation.scenario.duration_s)
    lines = simulation.finish()
    seen = list(prompter.seen.items())
    return {"scenario": simulation.scenario, "lines": lines, "seen": seen, "missed": prompter.missed}


gc.set_threshold(100_000)
for text in sys.stdin:
    try:
        answer = to_builtins(play(json.loads(text)), str_keys=True)
    except Exception:
        answer = {"error": traceback.format_exc()}
    print(json.dumps(answer), flush=True)
