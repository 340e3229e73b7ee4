"""Measures what each layer of a relay costs to import, in a fresh interpreter: `python -m benchmarks.footprint`.

It measures whichever airfare its interpreter has. `benchmarks.roof` measures a relay that is running.
"""

import os
import subprocess
import sys

from airfare.cli.relay import FRUGAL
from benchmarks.processes import memory_mb, processor_s

LAYERS = {  # each includes those before it
    "the interpreter": "sys",
    "msgspec": "msgspec",
    "the protocol": "airfare.protocol.relay",
    "asyncio and SQLite": "airfare.daemon.store",
    "the Linux radio and enforcer": "airfare.radio.linux.radio, airfare.radio.linux.enforcer",
    "the daemon": "airfare.daemon.main",
    "the web server": "airfare.daemon.api",
    "the metrics": "airfare.daemon.metrics",
}
RUNS = 4  # the quickest counts, since the first may have to compile


def cost_of_importing(modules: list[str]) -> tuple[float, float, float]:
    """Returns the seconds of processor time, the resident megabytes, and the part of those that no file backs."""
    command = [sys.executable, "-c", f"import {', '.join(modules)}; print(flush=True); sys.stdin.read()"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | FRUGAL) as process:
        if not (process.stdout and process.stdout.readline()):
            raise SystemExit(f"cannot import {modules[-1]}")
        return processor_s(process.pid), memory_mb(process.pid), memory_mb(process.pid, "RssAnon")


def main() -> None:
    modules = []
    for layer, its_modules in LAYERS.items():
        modules.append(its_modules)
        seconds, resident_mb, private_mb = min(cost_of_importing(modules) for _ in range(RUNS))
        print(f"{layer:30}{seconds:5.2f} s {resident_mb:5.1f} MB resident {private_mb:5.1f} MB private")


if __name__ == "__main__":
    main()
