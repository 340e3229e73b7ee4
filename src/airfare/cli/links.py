"""`airfare links`: what a gate sees on each link just now."""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from airfare.calls import HOME, AsJson, Home, Token, call, fail
from airfare.model.gate import GateLink, GateReport, GateStatus, LinkLoad
from airfare.model.words import duration_words, rate_words

if TYPE_CHECKING:
    from airfare.client import Client

HEADINGS = "link", "busy", "Mbps", "of", "stated", "queue ms", "queued", "fades", "worst"
QUEUED_MS = 15


def links(
    upload: Annotated[bool, typer.Option("--upload", help="Show the direction toward the gateway.")] = False,
    relay: Home = HOME,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Show each tower's and sector's load, capacity, delay and fades. Ask a relay that has a gate."""

    async def ask(client: "Client") -> GateStatus | None:
        return (await client.status()).gate

    if (gate := call(relay, token, ask)) is None:
        fail("this relay has no gate. Give it a `[gate]` table, and start airfare-gate")
    if not gate.running or gate.report.trouble:
        fail(gate.troubles()[0])
    if as_json:
        shown = [
            msgspec.structs.asdict(each) | {way: msgspec.structs.asdict(getattr(each, way)) for way in ("down", "up")}
            for each in gate.report.links
        ]
        typer.echo(msgspec.json.encode(shown))
        return
    rows = [HEADINGS, *(_row(name, each.up if upload else each.down) for name, each in _indented(gate.report.links))]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for name, *figures in rows:
        typer.echo("  ".join([name.ljust(widths[0]), *map(str.rjust, figures, widths[1:])]))
    for words in gate.report.stray_words():
        typer.echo(f"{words[0].upper()}{words[1:]}.")
    if gate.report.observes:
        typer.echo("\n".join(["", *_what_shaping_would_do(gate.report)]))


def _indented(all_links: Sequence[GateLink]) -> Iterator[tuple[str, GateLink]]:
    """Each link's children follow it. One that is reached by two routes has its children listed once."""
    children: dict[str | None, list[GateLink]] = {}
    for link in sorted(all_links, key=lambda each: each.name):
        children.setdefault(link.parent, []).append(link)

    def below(parent: str | None, depth: int) -> Iterator[tuple[str, GateLink]]:
        for link in children.pop(parent, ()):
            yield "  " * depth + link.name, link
            yield from below(link.name, depth + 1)

    return below(None, 0)


def _row(name: str, load: LinkLoad) -> tuple[str, ...]:
    rates = map(_mbps, (load.rate_kbps, load.capacity_kbps, load.stated_kbps))
    delay = "-" if load.delay_ms is None else f"{load.delay_ms:.0f}"
    queued = duration_words(load.queued_s) if load.queued_s else "-"
    return name, str(load.households), *rates, delay, queued, str(load.fades), _mbps(load.least_kbps)


def _mbps(kbps: int | None) -> str:
    return "-" if kbps is None else f"{kbps / 1000:.1f}"


def _what_shaping_would_do(report: GateReport) -> Iterator[str]:
    yield "This gate only observes, and slows no packet."
    for link in report.links:
        for load, traffic in (link.down, "downloads"), (link.up, "uploads"):
            if load.capacity_kbps and (load.delay_ms or 0) > QUEUED_MS:
                yield (
                    f"Shaping would now hold the {traffic} of {link.name} to {rate_words(load.capacity_kbps)},"
                    f" and drain a queue of {load.delay_ms:.0f} ms."
                )
    if queued := [each for each in report.links if each.down.queued_s or each.up.queued_s]:
        worst = max(queued, key=lambda each: each.down.queued_s + each.up.queued_s)
        longest = duration_words(max(worst.down.queued_s, worst.up.queued_s))
        yield f"So far it would have drained queues on {len(queued)} of the links, for {longest} on {worst.name}."
    else:
        yield "So far it has seen no queue that shaping would have drained."
    if report.over_plan:
        yield f"Shaping would now hold {report.over_plan:,} of the busy households to their plans."
