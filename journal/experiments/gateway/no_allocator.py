"""A gateway whose allocator costs nothing, to show what the rest of a home costs. It is not a relay to run.

    PYTHONPATH=journal/experiments/gateway python -m benchmarks.gateway 3000 --gateway-module no_allocator --fade 0

Each stream is admitted after 40 ms, rises once, and then changes layer every 30 s on average. The ledger is real.
With ALLOCATOR=real, nothing is replaced. With SAMPLES=FILE, the main thread's stack is sampled into that file.
GAP_S sets the longest pause between batches of requests, and OLD_COLLECTOR restores the earlier thresholds.
"""

import gc
import json
import math
import os
import random
import signal
import sys
import time
from pathlib import Path

from airfare.daemon import batches, collector
from airfare.protocol.sessions import accounts
from airfare.protocol.sessions.session import SessionPhase
from benchmarks import fading


class NoPath:
    path, offer, may_leave_a_seat, suspects_a_hop = ("gateway", "hub", "roof"), None, False, False


class FreeSession:
    cause, layers, head_end, suspected_since, lapsed, changes_at = None, 0, NoPath, math.inf, False, 0

    def __init__(self, phase, peers, open_path, wake):
        self.phase, self.wake, self.admitted_at = phase, wake, peers.clock.now + 0.04

    def step(self, orders):
        now = self.wake.clock.now
        if self.phase is SessionPhase.ENDED:
            return
        if now < self.admitted_at:
            self.wake.by(self.admitted_at)
        elif not orders.saved:
            self.phase = SessionPhase.SAVING
        elif now >= self.changes_at:
            wait_s = random.expovariate(1 / 30) if self.layers else 0.3
            self.changes_at = math.ceil(10 * (now + wait_s)) / 10
            self.phase, self.layers = SessionPhase.RUNNING, self.layers % 4 + 1
            self.wake.by(self.changes_at)

    def end(self):
        self.phase, self.layers = SessionPhase.ENDED, 0
        self.wake.cancel()

    def on_follower(self):
        pass

    on_retry = on_follower


def sample_into(file):
    def sample(_, frame):
        nonlocal sampled_at
        stack, spent_s = [], time.thread_time() - sampled_at
        while frame:
            stack.append(f"{frame.f_globals['__name__']}:{frame.f_code.co_qualname}")
            frame = frame.f_back
        os.write(file, json.dumps([time.monotonic(), spent_s, stack]).encode() + b"\n")
        sampled_at = time.thread_time()

    def collected(phase, info):
        nonlocal collecting_at, sampled_at
        if phase == "stop":
            spent_s = time.thread_time() - collecting_at
            os.write(file, json.dumps([time.monotonic(), spent_s, [f"gc:{info['generation']}"]]).encode() + b"\n")
            sampled_at += spent_s
        collecting_at = time.thread_time()

    sampled_at = collecting_at = time.thread_time()
    gc.callbacks.append(collected)
    signal.signal(signal.SIGPROF, sample)
    signal.setitimer(signal.ITIMER_PROF, 0.001, 0.001)


if os.environ.get("ALLOCATOR") != "real":
    accounts.Session = FreeSession
if "GAP_S" in os.environ:
    batches.LONGEST_GAP_S = float(os.environ["GAP_S"])
if "OLD_COLLECTOR" in os.environ:
    collector.YOUNG_OBJECTS, collector.MIDDLE_COLLECTIONS, collector.NEVER = 700, 5, 1
    collector.GROWTH = collector.GROWTH_WHILE_BEHIND = math.inf
if "SAMPLES" in os.environ:
    sample_into(os.open(Path(os.environ["SAMPLES"]), os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
fading.run_relay(*sys.argv[1:])
