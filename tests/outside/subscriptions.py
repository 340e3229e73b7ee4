"""Following many streams on one WebSocket, by the rules of docs/api.md."""

import asyncio
import itertools
import math
from contextlib import suppress
from dataclasses import dataclass

import msgspec

from . import web
from .record import Clock, Following, Grant

QUIET_S = 1.05
PER_ORDER = 100
"""Subscriptions, so that an order is under 16 KiB."""
FAILURES = {"unknown": 404, "unavailable": 503}


@dataclass
class _Subscription:
    following: Following
    wish: dict
    ended: asyncio.Event
    quiet_at: float = math.inf


class Subscriptions:
    """All the subscriptions at one home. `run` keeps their connection open."""

    def __init__(self, port: int, clock: Clock) -> None:
        self._port, self._clock = port, clock
        self._numbers = itertools.count(1)
        self._open: dict[int, _Subscription] = {}
        self._to_follow: list[int] = []
        self._to_leave: list[int] = []

    async def listen(self, following: Following, version: tuple[int, int] | None) -> None:
        """Fills in `following`, and returns when the subscription has ended."""
        number = next(self._numbers)
        wish = {"stream": following.stream} | ({"version": version} if version else {})
        self._open[number] = subscription = _Subscription(following, wish, asyncio.Event())
        self._to_follow.append(number)
        await subscription.ended.wait()

    async def run(self) -> None:
        while True:
            with suppress(*web.BROKEN):
                async with web.websocket(self._port, "/v1/grants") as socket:
                    tending = asyncio.create_task(self._tend(socket))
                    try:
                        while True:
                            self._take(await socket.receive())
                    finally:
                        tending.cancel()
            self._to_follow.clear()
            self._to_leave.clear()
            for number in list(self._open):
                self._end(number)
            await asyncio.sleep(0.2)

    async def _tend(self, socket: web.WebSocket) -> None:
        """Gives up on subscriptions that have gone quiet, and sends the orders."""
        while True:
            now = self._clock()
            for number in [number for number, each in self._open.items() if each.quiet_at <= now]:
                self._open[number].following.timed_out = True
                self._to_leave.append(number)
                self._end(number)
            while self._to_follow or self._to_leave:
                follow = {number: self._open[number].wish for number in self._to_follow[:PER_ORDER]}
                socket.send({"follow": follow, "leave": self._to_leave[:PER_ORDER]})
                del self._to_follow[:PER_ORDER], self._to_leave[:PER_ORDER]
            await asyncio.sleep(min([0.05, *(each.quiet_at - now for each in self._open.values())]))

    def _take(self, bulletin: dict) -> None:
        now = self._clock()
        grants, failed, suspicions = (
            {int(number): news for number, news in bulletin.get(key, {}).items() if int(number) in self._open}
            for key in ("grants", "failed", "suspicions")
        )
        for number, grant in grants.items():
            following = self._open[number].following
            assert grant["stream"] == following.stream, f"a follower of {following.stream} got {grant}"
            following.status = 200
            following.grants.append((now, msgspec.convert(grant, Grant)))
        for number, suspected_s in suspicions.items():
            self._open[number].following.suspicions.append((now, suspected_s))
        for number in self._open if bulletin.get("alive") else grants:
            if self._open[number].following.grants:
                self._open[number].quiet_at = now + QUIET_S - suspicions.get(number, 0)
        for number, result in failed.items():
            self._open[number].following.status = FAILURES[result]
            self._end(number)
        for number in [number for number, grant in grants.items() if grant["state"] == "stopped"]:
            self._end(number)

    def _end(self, number: int) -> None:
        self._open.pop(number).ended.set()
