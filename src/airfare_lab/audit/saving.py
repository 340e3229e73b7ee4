"""The promises about what relays save: `durability` and `prices`."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from math import inf

from airfare.model.stream import Result, State
from airfare_lab.audit.run import Breach, Run
from airfare_lab.audit.streams import History
from airfare_lab.record import Listing, Look, Prices
from airfare_lab.scenario import Crash, Restart

PRICED_S = 10.0


def durability(run: Run) -> Iterator[Breach]:
    at_home = defaultdict(list)
    for stream in run.streams.values():
        at_home[stream.start.home].append(stream)
        yield from _ends_wrongly(stream)
        yield from _passes_its_cap(stream)
    for look in run.each(Look):
        if look.result is Result.OK and run.streams[look.stream].refused:
            yield Breach(look.t, f"{look.stream} was shown to a second client, and its start was refused")
        elif look.result not in (None, Result.OK):
            yield Breach(look.t, f"{look.stream} was acknowledged, yet a second client was told `{look.result}`")
    for listing in run.each(Listing):
        for name in sorted(listing.streams.keys() - {stream.name for stream in at_home[listing.relay]}):
            yield Breach(listing.t, f"{listing.relay} lists {name}, which is not its stream")
        for stream in at_home[listing.relay]:
            if wrong := _disagreement(listing, stream):
                yield Breach(listing.t, f"{listing.relay} {wrong}")


def _ends_wrongly(stream: History) -> Iterator[Breach]:
    if (t := stream.stop.acknowledged) < inf and stream.active.ever(t):
        yield Breach(t, f"{stream.name} runs after its stop was acknowledged")
    if (t := stream.first(State.STOPPED)) < stream.stop.sent:
        yield Breach(t, f"{stream.name} was stopped although nobody asked")
    if stream.refused and stream.active.ever(stream.opening.answered):
        yield Breach(stream.opening.answered, f"{stream.name} runs although it was refused")
    for exchange in stream.exchanges:
        may_be_refused = exchange is stream.opening and stream.refused
        if exchange.result not in (None, Result.OK) and not may_be_refused:
            yield Breach(exchange.answered, f"{exchange} was answered `{exchange.result}`")


def _passes_its_cap(stream: History) -> Iterator[Breach]:
    """A cap binds from its `ok`. A higher one may be applied as soon as it has been asked for."""
    for i, (exchange, cap) in enumerate(stream.caps):
        lifted = next((later.sent for later, kbps in stream.caps[i + 1 :] if kbps > cap), inf)
        for begin, end in (stream.kbps > cap).spans():
            if (t := max(begin, exchange.acknowledged)) < min(end, lifted):
                yield Breach(t, f"{stream.name} runs at {stream.kbps.at(t):g} kbps under a cap of {cap:g}")


def _disagreement(listing: Listing, stream: History) -> str | None:
    """Says how a listing disagrees with a stream's history. A pending request may or may not have been saved."""
    t = listing.t
    if stream.name not in listing.streams:
        live = stream.opening.acknowledged < t < min(stream.stop.sent, stream.ended)
        return f"does not list {stream.name}" if live and stream.name not in listing.in_doubt else None
    if not stream.opening.sent <= t <= min(stream.stop.acknowledged, stream.ended):
        return f"lists {stream.name}, which has ended or has not begun"
    saved = [inf, *(kbps for exchange, kbps in stream.caps if exchange.acknowledged < t)][-1]
    pending = [kbps for exchange, kbps in stream.caps if exchange.sent <= t <= exchange.answered]
    if (listing.streams[stream.name] or inf) not in (saved, *pending):
        return f"lists {stream.name} with the cap {listing.streams[stream.name]}"
    return None


@dataclass(frozen=True)
class Comeback:
    """A restart, with the relay's prices."""

    restart: Restart
    t: float
    before: list[Prices]  # in its last 10 s of running; empty unless it has run for that long with this disk
    loaded: Prices | None
    waiting: list[Prices]  # from then until it crashes again, or a stream may have needed it

    @property
    def priced(self) -> bool:
        totals = [line.total for line in self.before]
        return self.restart.disk == "kept" and self.loaded is not None and min(totals, default=0) > 0


def comebacks(run: Run, unable: Callable[[str, float], float] = lambda relay, crash: crash) -> Iterator[Comeback]:
    """`unable` gives the time from which a relay could not save, before a crash: older prices count too."""
    totals = defaultdict(list)
    for line in run.each(Prices):
        totals[line.relay].append(line)
    crashed: dict[str, float] = {}
    disk_since: dict[str, float] = defaultdict(float)
    for t, fault in run.air.faults:
        if isinstance(fault, Crash):
            crashed.setdefault(fault.relay, t)
        elif isinstance(fault, Restart):
            relay, crash = fault.relay, crashed.pop(fault.relay, t)
            begin = _last_long_run(run, relay, unable(relay, crash))
            before = [line for line in totals[relay] if disk_since[relay] <= begin <= line.t <= crash]
            after = [line for line in totals[relay] if line.t >= min(t, fault.t) and line.t > crash]
            needed_at = _needed_at(run, relay, t)
            waiting = [line for line in after[1:] if line.t < needed_at]
            yield Comeback(fault, t, before, after[0] if after else None, waiting)
            if fault.disk != "kept":
                disk_since[relay] = t


def _last_long_run(run: Run, relay: str, end: float) -> float:
    """Returns when the last 10 s began for which a relay ran without a break. Shorter runs may have saved nothing."""
    spans = ((max(since, 0), min(until, end)) for since, until in run.air.running[relay].spans())
    return max((until - PRICED_S for since, until in spans if until - since >= PRICED_S), default=-inf)


def _needed_at(run: Run, relay: str, restart: float) -> float:
    """Returns when a restarted relay first has a neighbour to send to, or stops running."""
    working = (run.air.working[link].spans() for link in run.air.neighbours[relay].values())
    linked_at = min((since for spans in working for since, until in spans if until > restart), default=inf)
    return min([linked_at, *(until for _, until in run.air.running[relay].spans() if until > restart)])


def prices(restarts: Iterable[Comeback]) -> Iterator[Breach]:
    for back in restarts:
        if not (back.priced and back.loaded):
            continue
        relay = back.restart.relay
        ranges = {"": ([line.total for line in back.before], back.loaded.total)}
        for channel in back.before[-1].channels:
            held = [line.channels.get(channel, 0) for line in back.before]
            ranges[f" on channel {channel}"] = held, back.loaded.channels.get(channel, 0)
        for where, (held, loaded) in ranges.items():
            if min(held) and not min(held) / 2 <= loaded <= max(held) * 2:
                span = f"{min(held):.3g} to {max(held):.3g}"
                yield Breach(back.t, f"{relay} loaded prices of {loaded:.3g}{where} after holding {span}")
        if dropped := next((line for line in back.waiting if line.total < back.loaded.total / 2), None):
            yield Breach(dropped.t, f"{relay} dropped its saved prices before any neighbour was back")
