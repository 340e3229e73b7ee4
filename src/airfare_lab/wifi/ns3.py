"""The ns-3 program, at the other end of a pipe. Its commands are listed in ns3/main.cc."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

PROGRAM = "airfare-ns3"


class CannotPlay(Exception):
    """The message is for the user."""


def find_program(name: str = PROGRAM) -> str | None:
    """Beside this Python, where `make ns3` puts it, or else on the PATH."""
    return shutil.which(name, path=os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()]))


class Ns3:
    def __init__(self, seed: int, rts: bool, minstrel: bool, name: str = PROGRAM, files: Sequence[int] = ()) -> None:
        """The program inherits the descriptors of the `files`."""
        program = find_program(name)
        if program is None:
            raise CannotPlay(f"the 802.11 air needs {name}. In a clone, with g++ 11 or later: make ns3")
        command = [program, f"--seed={seed % 2**63}", f"--rts={int(rts)}", f"--minstrel={int(minstrel)}"]
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, pass_fds=files
        )
        self._told: list[str] = []

    def tell(self, *words: object) -> None:
        """It is sent with the next question."""
        self._told.append(" ".join(map(str, words)) + "\n")

    def ask(self, *words: object) -> Any:
        assert self._process.stdin and self._process.stdout
        self.tell(*words)
        with contextlib.suppress(BrokenPipeError):  # then there is no answer either
            self._process.stdin.writelines(self._told)
            self._process.stdin.flush()
        self._told.clear()
        if not (answer := self._process.stdout.readline()):
            raise CannotPlay(f"{PROGRAM} ended with status {self._process.wait()}")
        return msgspec.json.decode(answer)

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()
