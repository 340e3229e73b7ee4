"""Runs `airfare emulate` with a probe in each relay.

    python -m benchmarks.phases.probe TRACES SCENARIO --record FILE [other options of emulate]

Each relay writes a file in the folder TRACES. A crash loses the last half second of it.
"""

import asyncio
import gzip
import os
import sys
import time
from pathlib import Path

import msgspec

from airfare.__main__ import main
from airfare.daemon.shell import Shell
from airfare.daemon.store import Store
from airfare.model.stream import Result, Start, State
from airfare.protocol.flows.head_end import HeadEnd
from airfare.protocol.flows.messages import Route
from airfare.protocol.sessions.session import Session, SessionPhase
from airfare.radio.emulated import EmulatedRadio
from airfare_lab.emulator import process
from benchmarks.phases.traces import Sample, Stage

SAMPLE_S = 0.5


class Probe:
    """It is made in the relay's own process, so the methods that it wraps are changed for that relay alone."""

    def __init__(self, world: process.World, shell: Shell, folder: Path) -> None:
        self._world, self._shell = world, shell
        self._file = (folder / f"{shell.name}.{os.getpid()}.trace.gz").open("ab", buffering=0)
        self._lines: list[Sample | Stage] = []
        self._sending_s = self._disk_s = 0.0
        self._time_input_and_output()
        self._note_stages()
        self._sample()

    def _note(self, stream: str, stage: str) -> None:
        self._lines.append(Stage(self._world.stamp(), stream, stage))

    def _sample(self) -> None:
        pace = self._shell.relay._roles.peers.pace
        queued_s = int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9
        spent = (round(each, 5) for each in (time.process_time(), queued_s, self._sending_s, self._disk_s))
        sent_bytes = self._shell.tally.sent_bytes
        self._lines.append(Sample(self._world.stamp(), *spent, sent_bytes, pace.gap_s, pace.needs_thrift))
        self._file.write(gzip.compress(msgspec.json.Encoder().encode_lines(self._lines), 1))
        self._lines.clear()
        asyncio.get_running_loop().call_later(SAMPLE_S, self._sample)

    def _time_input_and_output(self) -> None:
        def send(radio, output, usual=EmulatedRadio.send):
            began = time.thread_time()
            usual(radio, output)
            self._sending_s += time.thread_time() - began

        def commit(store, changes, usual=Store._commit):
            began = time.monotonic()
            try:
                return usual(store, changes)
            finally:
                self._disk_s += time.monotonic() - began

        EmulatedRadio.send, Store._commit = send, commit

    def _note_stages(self) -> None:
        async def ask(shell, request, usual=Shell.ask):
            if not isinstance(request, Start):
                return await usual(shell, request)
            self._note(request.stream.name, "asked")
            reply = await usual(shell, request)
            self._note(request.stream.name, "numbered" if reply.result is Result.NUMBERED else "answered")
            return reply

        def open_path(head_end, transit, terms, *rest, usual=HeadEnd.__init__):
            self._note(terms.name, "opened")
            usual(head_end, transit, terms, *rest)

        def on_report(head_end, report, urgency, usual=HeadEnd._on_report):
            if isinstance(report, Route) and not head_end._route:
                self._note(head_end.stream, "routed")
            usual(head_end, report, urgency)

        def enter(session, phase, *rest, usual=Session._enter):
            if session.head_end and phase is not session.phase:
                if phase is SessionPhase.SAVING:
                    self._note(session.head_end.stream, "reserved")
                elif session.phase is SessionPhase.SAVING:
                    self._note(session.head_end.stream, "saved")
                elif phase is SessionPhase.RUNNING:
                    self._note(session.head_end.stream, "running")
                    ungranted.add(session.head_end.stream)
            usual(session, phase, *rest)

        def tell(shell, grant, usual=Shell._grant):
            if grant.state is State.ACTIVE and grant.stream in ungranted:
                ungranted.remove(grant.stream)
                self._note(grant.stream, "granted")
            usual(shell, grant)

        ungranted: set[str] = set()
        Shell.ask, Shell._grant = ask, tell
        HeadEnd.__init__, HeadEnd._on_report, Session._enter = open_path, on_report, enter


if __name__ == "__main__":
    traces = Path(sys.argv[1])
    traces.mkdir(parents=True, exist_ok=True)

    def on_boot(world: process.World, shell: Shell, usual=process._stamp_listings) -> None:
        usual(world, shell)
        Probe(world, shell, traces)

    process._stamp_listings = on_boot
    sys.argv[1] = "emulate"
    main()
