"""Times what an operator does with a file of households, on a real gateway in namespaces. It needs root.

python -m benchmarks.plans 10 10000
"""

import json
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from airfare_lab.harness.namespace import Namespace
from airfare_lab.packets.rooftop import AIRFARE, API, Rooftop, write_mesh_key

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(path: str) -> str:
    with suppress(OSError), OPENER.open(API + path) as answer:
        return str(answer.read().decode())
    return "{}"


def seconds(work: Callable[[], object]) -> float:
    """Repeats the work until it returns something true."""
    began = time.monotonic()
    while not work():
        time.sleep(0.02)
    return round(time.monotonic() - began, 3)


def usage(pid: int) -> tuple[float, float]:
    """Returns a process's seconds of processor time, and its resident megabytes."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100, int(fields[23]) / 256


def measure(gateway: Rooftop, count: int) -> dict[str, object]:
    addresses, pauses = [f"10.65.{n >> 8}.{n & 255}" for n in range(count)], [0.0]

    def command(*arguments: object) -> float:
        return seconds(lambda: subprocess.check_output([AIRFARE, *map(str, arguments)]))

    def digest() -> object:
        began, found = time.monotonic(), json.loads(get("/v1/settings")).get("households_digest")
        pauses.append(time.monotonic() - began)
        return found

    def reload(first_mbps: int) -> float:
        rows = (f"Häusl {n},{at} fd65:0:{n:x}::/56,{20 if n else first_mbps},\n" for n, at in enumerate(addresses))
        (gateway.folder / "households.csv").write_text("name,prefixes,ceiling,weight\n" + "".join(rows))
        before = digest()
        gateway.relay.send_signal(signal.SIGHUP)
        taken_s, settled_at = seconds(lambda: digest() != before), time.monotonic() + 5
        seconds(lambda: digest() and time.monotonic() > settled_at)
        return taken_s

    figures: dict[str, object] = {"first reload, s": reload(30)}
    figures |= {"reload of one change, s": reload(20)}
    figures |= {"check, s": command("check", "--config", gateway.config), "why, s": command("why", "hausl 7")}
    for path in "/v1/households?search=usl", "/metrics":
        figures[f"{path}, s"] = seconds(lambda path=path: get(path))
    for name, process in ("relay", gateway.relay), ("gate", gateway.gate):
        before_s, _ = usage(process.pid)
        time.sleep(10)
        after_s, megabytes = usage(process.pid)
        figures[f"idle {name}, % of a core and MB"] = round(10 * (after_s - before_s), 1), round(megabytes)
    return figures | {
        "gate, MB": round(usage(gateway.gate.pid)[1]),
        "longest wait for the API, s": round(max(pauses), 3),
    }


def main(count: int) -> None:
    with ExitStack() as stack:
        write_mesh_key(folder := Path(stack.enter_context(tempfile.TemporaryDirectory())))
        a, b = (Rooftop(f"r{n}", n, stack.enter_context(closing(Namespace())), folder / f"r{n}") for n in (1, 2))
        a.namespace.join("mesh0", b.namespace, "mesh0")
        (a.folder / "households.csv").write_text("name,prefixes,ceiling,weight\n")
        for rooftop in a, b:
            rooftop.add("mesh0", "mbps = 1000")
        a.configure('[households]\nfile = "households.csv"\n[gate]')
        a.namespace.run(f"ip route add 10.65.0.0/16 via {b.v4} dev mesh0 onlink")
        a.start_relay(), b.start_relay(), a.start_gate()
        with a.namespace.entered():
            seconds(lambda: get("/healthz") == "ok\n")
            print(count, json.dumps(measure(a, count)))


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        main(int(argument))
