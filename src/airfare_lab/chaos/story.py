"""Describes a run in words, to help find out why it failed."""

from collections.abc import Iterator, Sequence

from msgspec.structs import asdict

from airfare_lab import record
from airfare_lab.scenario import Fault, Link, Scenario, Start

LOOK_BACK_S = 16.0
LOOK_AHEAD_S = 2.0
STEPS_SHOWN = 8


def story(scenario: Scenario, lines: Sequence[record.Line], t: float) -> Iterator[str]:
    """Describes the mesh, every start and fault so far, and everything else that happened around time `t`."""
    begin, end = t - LOOK_BACK_S, t + LOOK_AHEAD_S
    yield f"{scenario.control}, reroute_s={scenario.reroute_s}"
    for link in scenario.links:
        yield _link(link, begin, end)
    for pair in scenario.hears:
        spans = "always" if pair.spans is None else [span for span in pair.spans if span[0] < end and span[1] > begin]
        yield f"{pair.a} hears {pair.b} on channel {pair.channel}: {spans}"
    for line in lines:
        event = scenario.events[line.event] if isinstance(line, record.Request | record.Fault) else None
        shown = line.t >= begin or isinstance(event, Start | Fault)
        if shown and line.t <= end and (words := _words(scenario, line)):
            yield f"{line.t:7.3f}  {words}"


def _link(link: Link, begin: float, end: float) -> str:
    first = [mbps for t, mbps in link.mbps if t <= max(0, begin)][-1]
    steps = [f", {mbps:g} at {t:g} s" for t, mbps in link.mbps if max(0, begin) < t <= end]
    if len(steps) > STEPS_SHOWN:
        steps = [", ...", *steps[-STEPS_SHOWN:]]
    return f"link {link.a}-{link.b} on channel {link.channel}, back {link.back:g}: {first:g} Mbps{''.join(steps)}"


def _words(scenario: Scenario, line: record.Line) -> str | None:
    match line:
        case record.Request() | record.Fault() | record.Reply():
            event = scenario.events[line.event]
            name = type(event).__name__.lower()
            if isinstance(line, record.Reply):
                return f"{name} {getattr(event, 'stream', '')}: {line.result}"
            if isinstance(event, Start):
                base = scenario.ladders[event.ladder][0][0]
                return f"start {event.stream} {event.home}>{event.to}, base {base:g}, priority {event.priority}"
            return " ".join([name, *(str(value) for key, value in asdict(event).items() if key != "t")])
        case record.Rate():
            return f"    {line.stream} {line.state} {line.kbps:g} {'>'.join(line.path or ())} {line.version}"
        case record.Thin():
            return f"    {line.relay} thins {line.stream} to {line.kbps}"
        case record.Look() if line.result:
            return f"    a second client asks about {line.stream}: {line.result}"
        case record.Listing():
            return f"    {line.relay} lists {line.streams}"
    return None
