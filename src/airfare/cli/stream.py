"""`airfare stream ...` and `airfare why`: a relay's API from the shell."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from airfare.calls import HOME, AsJson, Home, Token, call, fail
from airfare.cli.history import why_then
from airfare.cli.times import EXAMPLES
from airfare.model.gate import LOWEST_PRIORITY
from airfare.model.ladder import Ladder
from airfare.model.stream import Name as StreamName
from airfare.model.stream import Reply, Result, Stream
from airfare.model.text import read_text
from airfare.model.words import delivery_words, explanation_words, grant_words, reply_words

if TYPE_CHECKING:
    from airfare.client import Client

FIRST_GRANT_S = 30  # A home that restarts without one of its replicas may take half as long.
UNLIMITED_COLUMNS = 10_000
LADDER = "500:55,1000:70,2000:82,4000:91,8000:96"
MATCH_HELP = "Picks out other traffic: protocol, source, source_port, destination, destination_port or borrows."

Name = Annotated[str, typer.Argument(metavar="STREAM", help="The stream's name.")]

app = typer.Typer(no_args_is_help=True, help="Start, cap, stop, list and watch streams.")


@app.command()
def start(
    name: Name,
    to: Annotated[str, typer.Option(help="The destination.")],
    ladder: Annotated[str, typer.Option(help="KBPS:QUALITY for each layer, or a JSON file of such pairs.")] = LADDER,
    priority: Annotated[int, typer.Option(help="Higher is kept longer.")] = 0,
    weight: Annotated[float, typer.Option(help="Scales the stream's utility.")] = 1.0,
    port: Annotated[int | None, typer.Option(help="Of layered UDP, at the destination.")] = None,
    source: Annotated[str | None, typer.Option(help="The sender of that UDP, if it is not this machine.")] = None,
    match: Annotated[list[str] | None, typer.Option(metavar="KEY=VALUE", help=MATCH_HELP)] = None,
    # Gains: the command follows the stream, which is then not abandoned; that gain was not measured. Off because the
    # command would not return. Turn it on if no other program will follow it. See
    # journal/following-grants-over-http.md.
    watch: Annotated[bool, typer.Option("--watch", help="Go on to follow its grants.")] = False,
    relay: Home = HOME,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Start a stream. The relay ends it if nobody follows it for some minutes."""
    fields: dict[str, object] = {"name": name, "to": to, "priority": priority, "weight": weight, "port": port}
    fields["match"] = dict(term.partition("=")[::2] for term in match) if match else None
    fields |= {"source": source} if source else {}
    try:
        stream = msgspec.convert(
            fields | {"ladder": _read_ladder(ladder), "asked_at": time.time()}, Stream, strict=False
        )
    except msgspec.ValidationError as error:
        fail(str(error).replace("`$.", "`"))
    reply = call(relay, token, lambda client: client.start(stream))
    _show(name, reply, as_json)
    if reply.grant is not None and reply.grant.state.final:
        typer.echo("airfare: a stream that has been stopped never runs again: choose a new name", err=True)
        raise typer.Exit(1)
    if watch:
        watch_(name, relay, token, as_json)


@app.command()
def cap(
    name: Name,
    kbps: Annotated[float | None, typer.Argument(min=0, help="Leave it out to lift the cap.")] = None,
    relay: Home = HOME,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Cap a stream's rate, or lift its cap."""
    _show(name, call(relay, token, lambda client: client.cap(name, kbps)), as_json)


@app.command()
def stop(name: Name, relay: Home = HOME, token: Token = None, as_json: AsJson = False) -> None:
    """Stop a stream."""
    _show(name, call(relay, token, lambda client: client.stop(name)), as_json)


@app.command("list")
def list_(
    # Gains a list while replicas are off, in place of a 503 until they are back. Off because it can lack the streams
    # that only they know. Turn it on to look at a relay after a power cut. See journal/finishing-the-ledger.md.
    partial: Annotated[bool, typer.Option("--partial", help="Do not wait for absent neighbours.")] = False,
    # Gains the streams that stopped in the last ten minutes. Off because at a gateway they can outnumber the rest. Turn
    # it on to see what became of a stream. Nothing was measured, and it has no journal entry.
    show_all: Annotated[bool, typer.Option("--all", help="Show those that stopped lately, as --json does.")] = False,
    relay: Home = HOME,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """List the streams that start at a relay."""
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    sessions = call(relay, token, lambda client: client.sessions(partial=partial))
    if as_json:
        typer.echo(msgspec.json.encode(sessions))
        return
    table = Table("stream", "state", "kbps", "cap", "delivered", "priority", "to", "path", box=None)
    shown = [each for each in sessions if show_all or not each.grant.state.final]
    for session in shown:
        stream, grant = session.stream, session.grant
        capped = f"{session.cap:.10g}" if session.cap else ""
        delivered = "" if session.delivered_kbps is None else f"{session.delivered_kbps:.0f}"
        priority = "lowest" if stream.priority == LOWEST_PRIORITY else stream.priority
        cells = (stream.name, grant.state, f"{grant.kbps:.10g}", capped, delivered, priority, stream.to)
        table.add_row(
            *(Text(str(cell)) for cell in (*cells, " > ".join(filter(None, (*grant.path, grant.tail or "")))))
        )
    # Names and addresses are copied into other commands, so a narrow terminal must not cut them short.
    Console(width=UNLIMITED_COLUMNS).print(table if shown else "No streams.")
    if len(shown) < len(sessions):
        typer.echo(f"{len(sessions) - len(shown):,} stopped lately. Add --all to see them.")


@app.command("watch")
def watch_(name: Name, relay: Home = HOME, token: Token = None, as_json: AsJson = False) -> None:
    """Print a stream's grants as they change, until it is stopped. Ctrl-C leaves it running."""
    import asyncio

    from airfare.client import ClientError, Sender
    from airfare.client.errors import UnknownStream

    async def follow(client: "Client") -> Result:
        await client.status()
        async with Sender(client, name) as sender:
            sender.follow()
            try:
                async with asyncio.timeout(FIRST_GRANT_S) as patience:
                    async for grant in sender:
                        patience.reschedule(None)
                        words = f"{time.strftime('%X')} {name} is {grant_words(grant)}"
                        typer.echo(msgspec.json.encode(grant) if as_json else words)
            except TimeoutError:
                raise ClientError(f"no fresh grant for {name}: its relay is catching up, or too far away") from None
            except UnknownStream:
                return Result.UNKNOWN
        return Result.OK

    if (result := call(relay, token, follow)) is not Result.OK:
        _show(name, Reply(result), as_json)


def why(
    name: Annotated[str, typer.Argument(metavar="WHO", help="A household's address or name, or a stream's name.")],
    at: Annotated[str | None, typer.Option(help=f"A past time for a household, such as {EXAMPLES}.")] = None,
    relay: Home = HOME,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Say what a household or a stream gets, and what limits it. Ask the relay where its traffic enters the mesh."""
    if at is not None:
        why_then(name, at, relay, token, as_json)
    answer = call(relay, token, lambda client: client.why_household(name))
    if answer.found:
        typer.echo(msgspec.json.encode(answer) if as_json else "\n".join(filter(None, (answer.sentence, answer.route))))
        raise typer.Exit(int(len(answer.found) > 1))
    try:
        msgspec.convert(name, StreamName)
        reply = call(relay, token, lambda client: client.why(name))
    except msgspec.ValidationError:
        reply = Reply(Result.UNKNOWN)
    if reply.result is Result.UNKNOWN and not as_json:
        typer.echo(f"{reply_words(name, reply)}, or an address, or the name of a household that it lists")
        raise typer.Exit(1)
    if as_json or reply.grant is None:
        _show(name, reply, as_json)
    else:
        sentences = explanation_words(reply.grant, reply.explanation)
        typer.echo("\n".join(sentences + delivery_words(reply.grant, reply.delivered_kbps)))


def _read_ladder(text: str) -> Ladder:
    try:
        if Path(text).suffix == ".json":
            ladder: Ladder = msgspec.json.decode(read_text(Path(text)), type=Ladder)
        else:
            ladder = msgspec.convert([layer.split(":") for layer in text.split(",")], Ladder, strict=False)
    except (OSError, ValueError) as error:
        fail(f"--ladder: expected something like {LADDER}, or a .json file of pairs: {error}")
    return ladder


def _show(name: str, reply: Reply, as_json: bool) -> None:
    typer.echo(msgspec.json.encode(reply) if as_json else reply_words(name, reply))
    if reply.result is not Result.OK:
        raise typer.Exit(1)
