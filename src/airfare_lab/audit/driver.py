"""Whether the record can be trusted: it is complete, and the scenario was played on time."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from airfare_lab import record
from airfare_lab.audit.answers import ANSWER_S, able_to_answer
from airfare_lab.audit.run import Breach, Run
from airfare_lab.audit.saving import comebacks
from airfare_lab.audit.signal import Signal
from airfare_lab.scenario import Crash, Fault, Restart

LATE_S = 0.5
PRICES_GAP_S = 3.0  # the longest gap allowed between `prices` lines, which are due each second


def driver(run: Run) -> Iterator[Breach]:
    for check in (_requests, _faults, _prices, _listings, _ending):
        yield from check(run)


def _timing(run: Run, what: str, due: float, done: float) -> Iterator[Breach]:
    if done > due + LATE_S and due + LATE_S < run.duration_s:
        yield Breach(due, f"{what} was {done - due:.2f} s late" if done < inf else f"{what} is missing")


def _requests(run: Run) -> Iterator[Breach]:
    for stream in run.streams.values():
        free = 0.0
        for exchange in stream.exchanges[: 1 if stream.refused else None]:
            yield from _timing(run, str(exchange), max(free, exchange.event.t), exchange.sent)
            free = exchange.answered


def _faults(run: Run) -> Iterator[Breach]:
    done = {line.event: line.t for line in run.each(record.Fault)}
    for i, event in enumerate(run.scenario.events):
        if isinstance(event, Fault):
            yield from _timing(run, f"the fault events[{i}]", event.t, done.get(i, inf))


def _prices(run: Run) -> Iterator[Breach]:
    times = defaultdict(list)
    for line in run.each(record.Prices):
        times[line.relay].append(line.t)
    last_crash = {fault.relay: t for t, fault in run.air.faults if isinstance(fault, Crash)}
    for relay, end in last_crash.items():
        for last, then in pairwise([0.0, *(t for t in times[relay] if 0 < t < end), end]):
            if then - last > PRICES_GAP_S and _lasts(run.air.running[relay], PRICES_GAP_S, last, then):
                yield Breach(last, f"no prices from {relay} for {then - last:.1f} s")
    for back in comebacks(run):
        if back.loaded is None and _lasts(run.air.running[back.restart.relay], PRICES_GAP_S, back.t, run.duration_s):
            yield Breach(back.t, f"no prices from {back.restart.relay} at its restart")


def _listings(run: Run) -> Iterator[Breach]:
    """Finds missing listings. One is due only from a relay that has been asked for a stream and is able to answer."""
    listed = defaultdict(list)
    for line in run.each(record.Listing):
        listed[line.relay].append(line.t)
    home_since = {stream.start.home: stream.opening.sent for stream in reversed(run.streams.values())}
    end = run.duration_s
    for home in (home for home, since in home_since.items() if since < end):
        if able_to_answer(run, home).always(end - ANSWER_S, end) and max(listed[home], default=-inf) < end - ANSWER_S:
            yield Breach(end, f"no listing from {home} at the end")
    for t, fault in run.air.faults:
        if isinstance(fault, Restart) and home_since.get(fault.relay, inf) < t:
            answered = min([end, *(when for when in listed[fault.relay] if when >= fault.t)])
            for since, until in able_to_answer(run, fault.relay).spans():
                # It is dated by its first and its last 10 s, so that an excuse for only one of them does not hide it.
                first, last = max(since, t), min(until, answered) - ANSWER_S - LATE_S
                if first < last:
                    yield Breach(first, f"no listing from {fault.relay} after its restart")
                    yield Breach(last, f"still no listing from {fault.relay} after its restart")


def _ending(run: Run) -> Iterator[Breach]:
    if missing := sorted(run.air.running.keys() - {line.relay for line in run.each(record.Cost)}):
        yield Breach(run.duration_s, f"no cost from {len(missing)} relays, such as {missing[0]}")
    if not any(line.t >= run.duration_s for line in run.each(record.End)):
        yield Breach(run.duration_s, "the record has no end")


def _lasts(signal: Signal, length_s: float, begin: float, end: float) -> bool:
    """Whether a signal is true for that long at a stretch, within a span."""
    return any(min(stop, end) - max(start, begin) > length_s for start, stop in signal.spans())
