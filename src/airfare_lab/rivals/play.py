"""Plays a rival through a scenario, and writes the record that its senders would."""

from collections.abc import Iterator

import numpy as np

from airfare.model.stream import Result, State
from airfare_lab import record
from airfare_lab.audit.signal import Array
from airfare_lab.rivals.world import Rival, World
from airfare_lab.scenario import StreamEvent


def play(world: World, rival: Rival) -> list[record.Line]:
    everyone = np.arange(len(world.streams))
    answered = world.times.searchsorted([stream.start.t for stream in world.streams]) + rival.start_ticks()
    sent = [np.zeros(len(everyone))]
    for tick, now in enumerate(world.instants):
        layers = rival.layers(tick, sent[-1]).clip(0, now.top)
        sent.append(world.kbps[everyone, layers] * (now.wanting & (answered <= tick)))
    kbps = np.array(sent[1:]).T
    numbers = {stream.name: i for i, stream in enumerate(world.streams)}
    requests: list[list[int]] = [[] for _ in everyone]
    for number, event in enumerate(world.scenario.events):
        if isinstance(event, StreamEvent):
            requests[numbers[event.stream]].append(number)
    senders = [_Sender(world, i, kbps[i], int(answered[i]), requests[i]) for i in range(len(everyone))]
    lines = [line for sender in senders for line in (*sender.rates(), *sender.exchanges())]
    return sorted(lines, key=lambda line: line.t)


class _Sender:
    def __init__(self, world: World, number: int, kbps: Array, answered: int, requests: list[int]) -> None:
        self._world = world
        self._stream = world.streams[number]
        self._path = world.paths[number]
        self._kbps = kbps
        self._answered = answered
        self._requests = requests

    def rates(self) -> Iterator[record.Rate]:
        name = self._stream.name
        for tick in np.flatnonzero(np.diff(self._kbps, prepend=0)).tolist():
            t, kbps = tick * self._world.tick_s, float(self._kbps[tick])
            ending = State.STOPPED if self._stream.stop.event.t <= t else State.PREEMPTED
            yield record.Rate(t, name, (1, tick), State.ACTIVE if kbps else ending, kbps, self._path if kbps else ())

    def exchanges(self) -> Iterator[record.Line]:
        """Only a start waits. One that never ran counts as refused."""
        start, *later = self._requests
        free = self._answered * self._world.tick_s
        yield record.Request(self._stream.start.t, start)
        yield record.Reply(free, start, Result.OK if self._kbps.any() else Result.REFUSED)
        for number in later if self._kbps.any() else ():
            t = max(free, self._world.scenario.events[number].t)
            free = t + self._world.tick_s
            yield from (record.Request(t, number), record.Reply(free, number, Result.OK))
