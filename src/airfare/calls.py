"""What the commands that call a relay's API have in common."""

from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Annotated, NoReturn, TypeVar

import typer

if TYPE_CHECKING:
    from airfare.client import Client

HOME = "http://127.0.0.1:7400"
PATIENCE_S = 10

Answer = TypeVar("Answer")
Home = Annotated[str, typer.Option("--relay", envvar="AIRFARE_RELAY", help="The relay's API.")]
Token = Annotated[str | None, typer.Option(envvar="AIRFARE_TOKEN", help="The API's token, if it has one.")]
# Gains output that a program can parse. Off because people read it more often. Turn it on in scripts. Nothing was
# measured, and it has no journal entry.
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def call(url: str, token: str | None, ask: Callable[["Client"], Awaitable[Answer]]) -> Answer:
    import asyncio

    from airfare.client import Client, ClientError

    async def run() -> Answer:
        async with Client(url, token, PATIENCE_S) as client:
            return await ask(client)

    try:
        return asyncio.run(run())
    except ClientError as error:
        fail(str(error))


def fail(message: str) -> NoReturn:
    typer.echo(f"airfare: {message}", err=True)
    raise typer.Exit(2)
