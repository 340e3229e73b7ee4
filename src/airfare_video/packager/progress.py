"""Shows an encoder's progress: as a bar on a terminal, and elsewhere as a line for each step."""

from collections.abc import Iterator
from contextlib import contextmanager

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeRemainingColumn

from airfare_video.packager.encode import OnProgress


@contextmanager
def progress_bar() -> Iterator[OnProgress]:
    console = Console(stderr=True)
    columns = BarColumn(), TaskProgressColumn(), TimeRemainingColumn(), TextColumn("{task.description}")
    with Progress(
        *columns, console=console, auto_refresh=False, transient=True, disable=not console.is_terminal
    ) as bar:
        task = bar.add_task("", total=1, visible=False)

        def on_progress(step: str, share: float) -> None:
            if not console.is_terminal and step != bar.tasks[task].description:
                console.print(f"{share:4.0%} {step}")
            bar.update(task, description=step, completed=share, visible=True, refresh=True)

        yield on_progress
