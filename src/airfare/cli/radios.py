"""`airfare radios`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from airfare.errors import UserError
from airfare.model.words import rate_words

if TYPE_CHECKING:
    from airfare.model.households import Households
    from airfare.telemetry.readings import Reading
    from airfare.telemetry.settings import PolledRadio

AT_ONCE = 64
BETWEEN_S = 1.0  # OpenWrt's airtime comes from two readings.


def radios(
    config: Annotated[Path, typer.Option(help="The relay's configuration.")] = Path("/etc/airfare/relay.toml"),
) -> None:
    """Ask the radios in `gate.radios` for their capacity, airtime and channel. Exits 1 if one cannot be read."""
    import asyncio
    from contextlib import aclosing

    from airfare.daemon.config import ConfigError, load_config
    from airfare.daemon.settings import read_listing
    from airfare.telemetry.polling import SOURCES, read
    from airfare.telemetry.readings import Unreadable

    try:
        settings = load_config(config)
        households = read_listing(settings).households
    except ConfigError as error:
        raise UserError(f"{config}: {error}") from None
    if not (polled := settings.gate.radios if settings.gate else ()):
        raise UserError(f"{config} has no `[[gate.radios]]`")

    async def ask(radio: "PolledRadio", turns: asyncio.Semaphore) -> bool:
        try:
            async with turns, aclosing(SOURCES[radio.kind](radio)) as source:
                await read(source)
                await asyncio.sleep(BETWEEN_S)
                typer.echo(f"{radio.link}: {_words(await read(source), households)}.")
        except Unreadable as error:
            typer.echo(f"{radio.link} cannot be read: {error}.")
            return False
        return True

    async def ask_all() -> list[bool]:
        turns = asyncio.Semaphore(AT_ONCE)
        return await asyncio.gather(*(ask(each, turns) for each in polled))

    raise typer.Exit(int(not all(asyncio.run(ask_all()))))


def _words(reading: "Reading", households: "Households") -> str:
    rates = sorted(filter(None, (each.down_kbps for each in reading.peers)))
    parts = [" to ".join(dict.fromkeys(map(rate_words, (rates[0], rates[-1])))) if rates else "no capacity"]
    if len(reading.peers) > 1:
        listed = sum(each.address in households for each in reading.peers if each.address)
        parts.append(f"{len(reading.peers)} stations, {listed} with the address of a listed household")
    parts += [f"{reading.airtime:.0%} of the airtime in use"] if reading.airtime is not None else []
    parts += [f"{reading.mhz} MHz"] if reading.mhz else []
    return "; ".join(parts)
