"""Asks about a neighbour after fewer missing heartbeats, and shows what that gains and what it costs.

Usage, from the root of a checkout: PYTHONPATH=. .venv/bin/python journal/experiments/silence/eager_inquiries.py
"""

from msgspec.structs import replace

from airfare.protocol.linkstate import heartbeats
from airfare_lab.audit import Audit
from airfare_lab.generate import generate
from airfare_lab.scenario import Control
from airfare_lab.simulator import Simulation
from tests.protocol.silence.test_one_way_losses import slowest_preemption

valley = replace(generate("evening", seed=1, relays=40, streams=20, duration_s=30), control=Control(150, 20, 0.05))
for heartbeats.OVERDUE_S in 0.8, 0.45:
    figures = Audit(valley, Simulation(valley).finish(), optimum=False).verdict.figures
    took_s = slowest_preemption("Ab", Control(170, 10))
    print(f"after {heartbeats.OVERDUE_S} s: a fade takes {took_s:.2f} s;", figures.control_kbps, "kbps")
