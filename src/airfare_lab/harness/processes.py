"""Programs that end with the run, however it ends."""

import os
import signal
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeAlias

Process: TypeAlias = "subprocess.Popen[bytes]"


@contextmanager
def running(command: Sequence[object], log: Path, *, own_session: bool = True, **options: Any) -> Iterator[Process]:
    """Runs a program, and kills it and its children afterwards. Its output goes to the log. `options` go to `Popen`.

    Linux shares the processor equally among sessions, so `nice` has an effect only on a program that stays in ours.
    """
    arguments = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
    options |= {"start_new_session": True} if own_session else {"process_group": 0}
    with log.open("ab") as output:
        options.setdefault("stdout", output)
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stderr=output, **options)
    with process:
        try:
            yield process
        finally:
            if process.returncode is None:  # Once it has been waited for, its id may be another program's.
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
