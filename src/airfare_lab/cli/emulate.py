"""The commands that run real relay processes on emulated radios."""

import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from airfare_lab.cli.options import ScenarioFile

if TYPE_CHECKING:
    from airfare_lab.emulator import Layout, Mesh
    from airfare_lab.emulator.layout import Hosts
    from airfare_lab.record import Line
    from airfare_lab.scenario import Scenario

app = typer.Typer()

SPAN = "On several machines"
MaybeScenario = Annotated[
    Path | None, typer.Argument(metavar="[SCENARIO]", help="A scenario file.", show_default="a small valley")
]
RecordFile = Annotated[Path, typer.Option("--record", help="Where to write the record; .gz is compressed.")]
DataDir = Annotated[Path | None, typer.Option(help="For the relays' disks and logs.", show_default="temporary")]
Host = Annotated[str, typer.Option(help="Where the relays' APIs listen. Beyond loopback they need a token.")]
BasePort = Annotated[int | None, typer.Option(help="The first relay's port; the rest follow.", show_default="any")]
ControlPort = Annotated[int, typer.Option(min=0, max=65_535, help="For faults by hand.", show_default="any")]
MapPort = Annotated[int | None, typer.Option(min=0, max=65_535, help="For the live map.", show_default="7470, or any")]


@app.command()
def emulate(
    scenario_file: ScenarioFile,
    record_file: RecordFile,
    data_dir: DataDir = None,
    host: Host = "127.0.0.1",
    base_port: BasePort = None,
    hosts: Annotated[str | None, typer.Option(help="All the machines, with commas.", rich_help_panel=SPAN)] = None,
    index: Annotated[int, typer.Option(min=0, help="This one's place in that list.", rich_help_panel=SPAN)] = 0,
    start_at: Annotated[float | None, typer.Option(help="The Unix time of time 0.", rich_help_panel=SPAN)] = None,
    key_file: Annotated[Path | None, typer.Option(help="The mesh key, in hex.", rich_help_panel=SPAN)] = None,
    without_senders: Annotated[
        int, typer.Option(min=0, help="Keep senders off so many of the last machines.", rich_help_panel=SPAN)
    ] = 0,
) -> None:
    """Run a scenario in real time, with one process for each relay."""
    from airfare_lab import files, record, scenario
    from airfare_lab.emulator import Driver, EmulatorError, Layout
    from airfare_lab.emulator.terminal import show_progress

    async def run(mesh: "Mesh") -> None:
        rejoining = mesh.layout.exposed and time.time() > (start_at or 0)
        if not mesh.fresh and not rejoining:
            raise EmulatorError(f"{mesh.folder} holds an earlier run's disks: remove it, or choose another --data-dir")
        driver = Driver(mesh)
        async with show_progress(mesh):
            await mesh.start()
            await driver.play()
        record.write(driver.lines, record_file)
        mesh.check_alive()

    plan = scenario.load(scenario_file)
    files.check_writable(record_file)
    span = _hosts(hosts.split(","), index, start_at, key_file, without_senders, base_port) if hosts else None
    _run_mesh(plan, Layout(data_dir, host, base_port, span), run)
    if span:
        typer.echo("Ran this machine's part. `airfare merge` joins the parts into one record.")
    else:
        typer.echo(f"Ran {len(plan.relays)} relays for {plan.duration_s:g} s. To judge the record:")
        typer.echo(f"  airfare audit {scenario_file} {record_file}")


@app.command()
def merge(
    scenario_file: ScenarioFile,
    parts: Annotated[list[Path], typer.Argument(metavar="PART...", help="What each machine recorded.")],
    record_file: RecordFile,
    happened: Annotated[
        Path | None, typer.Option(help="A JSON list of faults, as in a scenario, that befell the machines themselves.")
    ] = None,
    amended: Annotated[Path | None, typer.Option(help="Where to write the scenario with those faults in it.")] = None,
) -> None:
    """Join the parts of a run on several machines into one record."""
    from airfare_lab import record, scenario
    from airfare_lab.emulator.parts import add_faults, join, read_faults

    if (happened is None) != (amended is None):
        raise typer.BadParameter("--happened and --amended go together")
    plan = scenario.load(scenario_file)
    lines = join([record.read(part, plan) for part in parts])
    if happened and amended:
        plan, lines = add_faults(plan, lines, read_faults(happened, plan))
        scenario.save(plan, amended)
    record.write(lines, record_file)


@app.command()
def up(
    scenario_file: MaybeScenario = None,
    # Gains a mesh with something to watch; that gain was not measured. Off so that the mesh is idle for your own
    # streams. Turn it on for a demonstration. See journal/the-live-map.md.
    play: Annotated[bool, typer.Option("--play", help="Also play the scenario's streams and faults, once.")] = False,
    data_dir: DataDir = None,
    host: Host = "127.0.0.1",
    base_port: BasePort = None,
    control_port: ControlPort = 0,
    map_port: MapPort = None,
) -> None:
    """Start an emulated mesh and its live map, and leave them running for your own clients until Ctrl-C."""
    import asyncio

    from msgspec.structs import replace

    from airfare_lab.emulator import Driver, Layout
    from airfare_lab.emulator.terminal import directions, report_deaths
    from airfare_lab.livemap.launch import LiveMap

    async def run(mesh: "Mesh") -> None:
        await mesh.start()
        async with live_map.beside(mesh, control_port) as addresses:
            await mesh.until(0)
            typer.echo(directions(mesh, addresses.control))
            typer.echo(f"{addresses}\nThe mesh is up. Ctrl-C stops it.")
            await asyncio.gather(
                mesh.keep_old_disks(mesh.relays), report_deaths(mesh), *([Driver(mesh).play()] if play else [])
            )

    plan = _scenario(scenario_file)
    live_map = LiveMap(plan, map_port)
    typer.echo(f"Starting {len(plan.relays)} relays, and letting them meet...", err=True)
    _run_mesh(plan if play else replace(plan, events=()), Layout(data_dir, host, base_port), run, endless=True)


@app.command()
def demo(scenario_file: MaybeScenario = None, map_port: MapPort = None) -> None:
    """Watch a small valley of real relay processes go through a busy minute, then audit it."""
    from rich.console import Console

    from airfare_lab.emulator import Driver, Layout
    from airfare_lab.emulator.terminal import show_live
    from airfare_lab.livemap.launch import LiveMap
    from airfare_lab.livemap.viewers import without_viewers

    async def run(mesh: "Mesh") -> None:
        driver = Driver(mesh)
        await mesh.start()
        async with live_map.beside(mesh) as addresses:
            typer.echo(f"{addresses}\n")
            async with show_live(driver):
                await driver.play()
        mesh.check_alive()
        lines.extend(without_viewers(driver.lines, plan))

    plan = _scenario(scenario_file)
    live_map = LiveMap(plan, map_port)
    lines: list[Line] = []
    _run_mesh(plan, Layout(), run)

    from airfare_lab.audit import audit
    from airfare_lab.audit.table import render

    with Console(stderr=True).status("Auditing"):
        verdict = audit(plan, lines)
    Console().print(render(verdict))
    if verdict.broken:
        typer.echo("The audit knows only the scenario. Faults and viewers that you added on the map can mislead it.")
    typer.echo("For a mesh and a map that stay: airfare up --play")
    raise typer.Exit(bool(verdict.broken))


def _scenario(path: Path | None) -> "Scenario":
    from airfare_lab import scenario

    if path is not None:
        return scenario.load(path)
    from airfare_lab.generate import generate

    return generate("demo")


def _hosts(
    addresses: list[str], index: int, start_at: float | None, key_file: Path | None, bare: int, base_port: int | None
) -> "Hosts":
    from airfare_lab.emulator.layout import Hosts

    if start_at is None or key_file is None or base_port is None:
        raise typer.BadParameter("--hosts needs --start-at, --key-file and --base-port, the same on every machine")
    if max(index, bare) >= len(addresses):
        raise typer.BadParameter("--index and --without-senders must be less than the number of --hosts")
    return Hosts(tuple(addresses), index, start_at, key_file, bare)


def _run_mesh(
    plan: "Scenario", layout: "Layout", run: Callable[["Mesh"], Coroutine[Any, Any, None]], endless: bool = False
) -> None:
    """Runs it until it is done, or until Ctrl-C or SIGTERM, and then ends every relay."""
    import asyncio
    import signal

    import uvloop

    from airfare.daemon.config import ConfigError
    from airfare.serving import CannotListen
    from airfare_lab.emulator import EmulatorError, Mesh

    async def until_told(mesh: Mesh) -> None:
        work = asyncio.create_task(run(mesh))
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, work.cancel)
        await work

    try:
        with Mesh(plan, layout) as mesh:
            uvloop.run(until_told(mesh))
    except asyncio.CancelledError:
        typer.echo("Stopped every relay.", err=True)
        raise typer.Exit(0 if endless else 130) from None
    except (EmulatorError, ConfigError, CannotListen) as error:
        typer.echo(f"airfare: {error}", err=True)
        raise typer.Exit(2) from None
