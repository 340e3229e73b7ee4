"""Gives every neighbour more time before it is declared down, and shows what that mends and what it breaks.

Usage, from the root of a checkout: PYTHONPATH=. .venv/bin/python journal/experiments/silence/more_patience.py SECONDS
"""

import sys

from airfare.model.stream import State
from airfare.protocol.transport.loss_allowance import LossAllowance
from airfare_lab.audit import check
from tests.protocol import test_breaks, test_slow_relays

usual, more_s = LossAllowance.seconds, float(sys.argv[1])
LossAllowance.seconds = lambda *arguments: usual(*arguments) + more_s


def passes(test):
    try:
        test()
    except AssertionError:
        return False
    return True


stutters = (test_slow_relays.stuttering(seed).finish() for seed in range(12))
print("repeated pauses stall", sum(test_slow_relays.states(each) != {State.ACTIVE} for each in stutters), "of 12 runs")
burst = test_slow_relays.test_a_burst_of_starts_at_a_starved_home_stalls_none_of_the_100_streams_that_run
print("a burst at a starved home stalls nothing:", passes(burst))
villages = test_slow_relays.crowded_villages(0.008, until_s=20)
print("starved villages break:", sorted(check(villages.scenario, villages.finish())))
took_s = max(test_breaks.seconds_to_stall(8, (8, 7), [delay / 10]) for delay in range(0, 16))
print("two crashes on eight hops stall after", round(took_s, 2), "s")
