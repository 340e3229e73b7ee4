"""Faults that wait for a cue, such as the `ok` of a start, so that they keep their aim when the protocol changes.

A cue is something that crosses a relay's ports. Nothing here reads a datagram or the content of a write.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from airfare.model.stream import Cap, Grant, Request, Result, Start, State, Stop
from airfare.protocol.ports import Answer, Output, Thin, Write
from airfare_lab.scenario import Event
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.host import Host


class _Cue(Struct, frozen=True, tag_field="on", tag=str.lower):
    stream: str


class Ok(_Cue, frozen=True):
    """The home says `ok` to this request for the first time."""

    request: str = "start"  # or "stop", or "cap 500", or "cap none"


class Wrote(_Cue, frozen=True):
    """A relay begins its first write since this request reached the home, and before the `ok`."""

    relay: str
    request: str = "start"


class Granted(_Cue, frozen=True):
    """The home tells the sender that the stream has entered this state."""

    state: State
    nth: int = 1


class Thinned(_Cue, frozen=True):
    """A relay first cuts what it forwards of the stream."""

    relay: str


Cue: TypeAlias = Ok | Wrote | Granted | Thinned


class Dip(Struct, frozen=True):
    """For a while, a link carries at most `mbps`."""

    a: str
    b: str
    begin: float
    end: float
    mbps: float


class Cued(Struct, frozen=True):
    """What happens after a cue, with times counted from it. A crash or pause at 0 comes before the cue takes effect."""

    cue: Cue
    events: tuple[Event, ...] = ()
    dips: tuple[Dip, ...] = ()


class Prompter:
    """Watches a simulation for cues, and adds to it whatever waits for them."""

    def __init__(self, simulation: Simulation, script: Sequence[Cued]) -> None:
        self.seen: dict[Cue, float] = {}
        """Every cue that has come, with its time."""
        self._simulation, self._script = simulation, script
        self._tickets: dict[tuple[str, int], Ok] = {}
        self._unanswered: dict[Ok, None] = {}  # in order of arrival
        self._states: dict[str, State] = {}
        self._entries: defaultdict[str, Counter[State]] = defaultdict(Counter)
        simulation.watch(self._on_output, self._on_request)

    @property
    def missed(self) -> list[Cue]:
        return [each.cue for each in self._script if each.cue not in self.seen]

    def _on_request(self, host: Host, ticket: int, request: Request) -> None:
        if (ok := _ok_of(request)) and ok not in self.seen:
            self._tickets[host.name, ticket] = ok
            self._unanswered[ok] = None

    def _on_output(self, host: Host, output: Output) -> None:
        for cue in list(self._cues(host.name, output)):
            if cue not in self.seen:
                self.seen[cue] = self._simulation.now
                for each in self._script:
                    if each.cue == cue:
                        self._play(each)

    def _cues(self, relay: str, output: Output) -> Iterator[Cue]:
        match output:
            case Answer() if output.reply.result is Result.OK and (ok := self._tickets.get((relay, output.ticket))):
                self._unanswered.pop(ok, None)
                yield ok
            case Write():
                yield from (Wrote(ok.stream, relay, ok.request) for ok in self._unanswered)
            case Grant() if output.state is not self._states.get(output.stream):
                self._states[output.stream] = output.state
                self._entries[output.stream][output.state] += 1
                yield Granted(output.stream, output.state, self._entries[output.stream][output.state])
            case Thin() if output.layers is not None:
                yield Thinned(output.stream, relay)

    def _play(self, cued: Cued) -> None:
        now = self._simulation.now
        for dip in cued.dips:
            self._simulation.limit(dip.a, dip.b, now + dip.begin, now + dip.end, dip.mbps)
        self._simulation.add(*(replace(event, t=now + event.t) for event in cued.events))


def _ok_of(request: Request) -> Ok | None:
    match request:
        case Start():
            return Ok(request.stream.name)
        case Cap():
            return Ok(request.stream, "cap none" if request.kbps is None else f"cap {request.kbps:g}")
        case Stop():
            return Ok(request.stream, "stop")
    return None
