"""Turns grants and thins into limits on flows. Every mesh interface gets them all, so a new route escapes none."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Sequence
from itertools import islice

from airfare.model.ladder import layers_under
from airfare.model.marks import MARKS
from airfare.model.status import Session
from airfare.model.stream import Grant, State, Stream
from airfare.protocol.ports import Thin
from airfare.radio.base import Enforcer
from airfare.radio.linux import metrics
from airfare.radio.linux.routing import parse_address
from airfare.radio.linux.rules import MAX_FLOWS, Flow, Limit
from airfare.radio.linux.tc import Queue
from airfare.radio.settings import LinuxSettings

log = logging.getLogger(__name__)

CHECK_S = 5.0
PACE_STEP = 1.03  # paces are rounded up to these steps, so that a jittery figure does not run `tc` all day


class Limits:
    def __init__(self) -> None:
        self._grants: dict[str, tuple[Flow | None, Limit]] = {}
        self._thins: dict[tuple[str, str], tuple[Flow, Limit]] = {}

    def grant(self, stream: Stream, grant: Grant) -> None:
        flow = _flow(stream.to, stream.port, granted=True)
        if grant.state is State.STOPPED:
            self._grants.pop(stream.name, None)
        else:
            self._grants[stream.name] = flow, Limit(layers_under(stream.ladder, grant.kbps), grant.kbps)
        metrics.UNENFORCED_STREAMS.set(sum(flow is None for flow, _ in self._grants.values()))

    def thin(self, thin: Thin) -> None:
        flow = _flow(thin.to, thin.port, granted=False)
        if flow is None or thin.layers is None:
            self._thins.pop((thin.home, thin.stream), None)
        else:
            self._thins[thin.home, thin.stream] = flow, Limit(min(thin.layers, len(MARKS) - 1))

    def by_flow(self) -> dict[Flow, Limit]:
        """Streams that share a port cannot be told apart: they share their rates, and keep the layers of the best."""
        limits: dict[Flow, Limit] = {}
        for flow, limit in (*self._thins.values(), *self._grants.values()):
            if flow:
                other = limits.get(flow, Limit(0))
                limits[flow] = Limit(max(limit.layers, other.layers), limit.kbps + other.kbps)
        return dict(islice(limits.items(), MAX_FLOWS))


class TcEnforcer(Enforcer):
    """Rules left by a crash stay until the relay knows better: they are the last that it decided."""

    def __init__(self, settings: LinuxSettings) -> None:
        self._queues = {each.name: Queue(each.name) for each in settings.interfaces}
        self._limits = Limits()
        self._changed = asyncio.Event()
        self._informed = self._closing = False

    async def open(self) -> None:
        self._running = asyncio.create_task(self._run())
        self._running.add_done_callback(lambda task: task.cancelled() or task.result())  # a bug ends the daemon

    def resume(self, sessions: Sequence[Session]) -> None:
        for session in sessions:
            self._limits.grant(session.stream, session.grant)
        self._inform()

    def grant(self, stream: Stream, grant: Grant) -> None:
        self._limits.grant(stream, grant)
        self._changed.set()

    def thin(self, thin: Thin) -> None:
        self._limits.thin(thin)
        self._inform()

    def pace(self, interface: str, kbps: float | None) -> None:
        stepped = PACE_STEP ** math.ceil(math.log(kbps, PACE_STEP)) if kbps else None
        if self._queues[interface].pace_kbps != stepped:
            self._queues[interface].pace_kbps = stepped
            self._changed.set()

    async def close(self) -> None:
        self._closing = True
        self._changed.set()
        await asyncio.wait([self._running])
        await asyncio.gather(*(queue.remove() for queue in self._queues.values()))

    def _inform(self) -> None:
        self._informed = True
        self._changed.set()

    async def _run(self) -> None:
        """Whatever changes while `tc` runs goes into its next run."""
        check_at = 0.0
        while not self._closing:
            self._changed.clear()
            now = time.monotonic()
            if check := now >= check_at:
                check_at = now + CHECK_S
            if self._informed:
                limits = self._limits.by_flow()
                await asyncio.gather(*(queue.apply(limits, check=check) for queue in self._queues.values()))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._changed.wait(), check_at - time.monotonic())


class Observer(Enforcer):
    """Observe-only: it says what would be enforced, and touches nothing."""

    async def open(self) -> None:
        log.info("observing only: no traffic is shaped or dropped")

    def grant(self, stream: Stream, grant: Grant) -> None:
        if grant.state is not State.STOPPED:
            log.info("would hold %s to %g kbps", stream.name, grant.kbps)

    def thin(self, thin: Thin) -> None:
        if thin.kbps is not None:
            log.info("would thin %s from %s to %g kbps", thin.stream, thin.home, thin.kbps)


def _flow(destination: str, port: int | None, *, granted: bool) -> Flow | None:
    to = parse_address(destination)
    return Flow(to, port, granted) if to and port else None
