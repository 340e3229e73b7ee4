"""`airfare booking ...`."""

import socket
from contextlib import suppress
from datetime import datetime
from ipaddress import ip_network
from typing import Annotated

import msgspec
import typer

from airfare.calls import HOME, AsJson, Home, Token, call, fail
from airfare.cli.times import COMING_EXAMPLES, meeting_times, span_words
from airfare.model.bookings import Booking, Meeting
from airfare.model.words import rate_words

Name = Annotated[str, typer.Argument(metavar="NAME", help="The booking's name.")]

app = typer.Typer(no_args_is_help=True, help="Reserve a rate for each viewer of a meeting, ahead of time.")


@app.command()
def add(
    name: Name,
    mbps: Annotated[float, typer.Option(help="For each viewer.")],
    viewers: Annotated[int, typer.Option(help="How many households may attend.")],
    at: Annotated[str, typer.Option(help=f"When it begins: now, or a time such as {COMING_EXAMPLES}.")],
    hours: Annotated[float, typer.Option(min=0.001, max=24 * 366, help="How long it lasts.")],
    source: Annotated[
        list[str] | None, typer.Option(help="An address, prefix or host name of its servers. Repeat it.")
    ] = None,
    title: Annotated[str | None, typer.Option(help="Or its folder at `airfare origin`.")] = None,
    priority: Annotated[int | None, typer.Option(help="Or all that origins of at least this priority serve.")] = None,
    # Gains a booking at a relay that has no second disk. Off because the booking is lost with that disk. Turn it on
    # if you could book again. See journal/booking-a-meeting.md.
    one_disk: Annotated[bool, typer.Option("--one-disk", help="Agree that it is saved on one disk only.")] = False,
    relay: Home = HOME,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Book a meeting. It is refused if a link could not carry all the viewers that may be behind it."""
    try:
        since, until = meeting_times(at, hours, datetime.now())
    except (ValueError, OverflowError):
        fail(f"--at: expected now, or a time such as {COMING_EXAMPLES}")
    sources = sorted({prefix for each in source or () for prefix in _prefixes(each)})
    known_by = {"sources": sources, "title": title, "priority": priority}
    try:
        meeting = msgspec.convert(
            known_by | {"kbps": 1000 * mbps, "viewers": viewers, "since": since, "until": until}, Meeting
        )
    except msgspec.ValidationError as error:
        fail(str(error).replace("`$.", "`"))
    _show(call(relay, token, lambda client: client.book(name, meeting, one_disk=one_disk)), as_json)


@app.command("list")
def list_(relay: Home = HOME, token: Token = None, as_json: AsJson = False) -> None:
    """List the bookings that have not ended."""
    _show(call(relay, token, lambda client: client.bookings()), as_json)


@app.command()
def cancel(name: Name, relay: Home = HOME, token: Token = None) -> None:
    """Cancel a booking."""
    cancelled = call(relay, token, lambda client: client.cancel_booking(name))
    typer.echo(f"{name} is cancelled." if cancelled else f"There is no booking {name}.")
    raise typer.Exit(int(not cancelled))


def _prefixes(source: str) -> list[str]:
    with suppress(ValueError):
        return [str(ip_network(source, strict=False))]
    try:
        return [str(ip_network(address)) for *_, (address, *_) in socket.getaddrinfo(source, None)]
    except (OSError, ValueError):
        fail(f"--source: {source} is no address or prefix, and no such host is known")


def _known_by(meeting: Meeting) -> str:
    if meeting.sources:
        return f"from {', '.join(meeting.sources)}"
    return f"at priority {meeting.priority} or more" if meeting.title is None else f"of the title {meeting.title}"


def _show(bookings: dict[str, Booking], as_json: bool) -> None:
    if as_json:
        typer.echo(msgspec.json.encode(bookings))
    elif not bookings:
        typer.echo("No bookings.")
    for name, booking in () if as_json else sorted(bookings.items(), key=lambda each: each[1].meeting.since):
        meeting = booking.meeting
        rate = f"{rate_words(meeting.kbps)} {_known_by(meeting)} for each of {meeting.viewers:,} households"
        typer.echo(f"{name} has {rate}, {span_words(meeting.since, meeting.until)}.")
