"""The lab's commands. Each imports what it needs when it runs, so that `airfare --help` stays quick."""

import typer

from airfare_lab.cli import emulate, judge, packets, plan, scenarios, simulate

lab = typer.Typer(no_args_is_help=True)
lab.add_typer(emulate.app)
lab.add_typer(scenarios.app)
lab.add_typer(simulate.app)
lab.add_typer(judge.app)
lab.command()(packets.packets)

app = typer.Typer()
app.command()(plan.plan)
app.add_typer(lab)
app.add_typer(lab, name="lab", help="List the simulations and tests. Each also runs without the word `lab`.")
