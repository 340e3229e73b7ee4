"""Where each relay runs, and whether this machine has room for its share."""

import os
import random
import resource
import socket
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from airfare.daemon.open_files import raise_file_limit
from airfare.model.summary import METRES_PER_DEGREE, Location
from airfare_lab.scenario import Scenario, Start

PORTS = range(10_000, 32_000)  # below those that Linux gives to outgoing connections
PORT_TRIES = 20
RELAY_MB = 16
RELAY_THREADS = 3
SPARE_FILES = 200


class EmulatorError(Exception):
    """One line for the user."""


@dataclass(frozen=True)
class Hosts:
    """The machines that share one run. Each is given the same values, but for its `index`."""

    addresses: tuple[str, ...]
    index: int
    start_at: float  # the Unix time of the scenario's time 0
    key_file: Path
    without_senders: int = 0  # so many of the last machines are no stream's home


@dataclass(frozen=True)
class Layout:
    data_dir: Path | None = None  # None: a temporary folder
    host: str = "127.0.0.1"  # where the APIs listen
    base_port: int | None = None  # the nth relay has this plus n, for both UDP and HTTP; None: any free run of ports
    hosts: Hosts | None = None

    @property
    def exposed(self) -> bool:
        """This machine is one of those without senders, whose power may be cut."""
        return self.hosts is not None and self.hosts.index >= len(self.hosts.addresses) - self.hosts.without_senders


def place(scenario: Scenario, machines: int, without_senders: int = 0) -> dict[str, int]:
    """Each relay's machine. Machines take strips of the valley from west to east, as evenly as the homes allow."""
    homes = {event.home for event in scenario.events if isinstance(event, Start)}
    west_to_east = [site.id for site in sorted(scenario.relays, key=lambda site: (site.x_m, site.id))]
    others = [relay for relay in west_to_east if relay not in homes]
    apart = others[max(0, len(others) - len(west_to_east) * without_senders // machines) :]
    rest = [relay for relay in west_to_east if relay not in apart]
    with_senders = machines - without_senders
    return {relay: i * with_senders // len(rest) for i, relay in enumerate(rest)} | {
        relay: with_senders + i * without_senders // len(apart) for i, relay in enumerate(apart)
    }


def locate(scenario: Scenario) -> dict[str, Location]:
    """For the map. The scenario's origin is put at latitude and longitude 0. It need not give positions at all."""
    if len({(site.x_m, site.y_m) for site in scenario.relays}) == 1:
        return {}
    return {site.id: Location(site.y_m / METRES_PER_DEGREE, site.x_m / METRES_PER_DEGREE) for site in scenario.relays}


def check_room(relays: int, streams: int) -> None:
    """Raises EmulatorError if the machine cannot hold so many."""
    if not Path("/proc/self/stat").exists():
        raise EmulatorError("an emulated mesh needs Linux")
    files, limit = relays + 2 * streams + SPARE_FILES, raise_file_limit()
    if limit < files:
        raise EmulatorError(f"this run needs {files} file descriptors, and the limit is {limit}: raise `ulimit -Hn`")
    threads, (limit, _) = RELAY_THREADS * relays, resource.getrlimit(resource.RLIMIT_NPROC)
    if os.getuid() != 0 and limit != resource.RLIM_INFINITY and limit < threads:
        raise EmulatorError(f"{relays} relays need {threads} threads, and the limit is {limit}: raise `ulimit -u`")
    if (free_mb := _free_mb()) < RELAY_MB * relays:
        raise EmulatorError(f"{relays} relays need about {RELAY_MB * relays} MB of memory, and {free_mb} MB is free")


def find_ports(base_port: int | None, offsets: Sequence[int], radio_host: str, api_host: str) -> int:
    """A base port from which all the offsets are free."""
    last = max(offsets, default=0)
    if base_port is not None and not 0 < base_port <= 65_535 - last:
        raise EmulatorError(f"--base-port must be from 1 to {65_535 - last}, to leave a port for each relay")
    trouble = None
    for base in [base_port] if base_port else random.sample(PORTS[: len(PORTS) - last], PORT_TRIES):
        if not (trouble := _first_unusable((base + offset for offset in offsets), radio_host, api_host)):
            return base
    raise EmulatorError(f"{trouble}; choose another --base-port or --host")


def _first_unusable(ports: Iterable[int], radio_host: str, api_host: str) -> str | None:
    for port in ports:
        for host, kind, word in ((radio_host, socket.SOCK_DGRAM, "UDP"), (api_host, socket.SOCK_STREAM, "TCP")):
            with socket.socket(socket.AF_INET, kind) as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
                try:
                    probe.bind((host, port))
                except OSError as error:
                    return f"cannot listen on {host} {word} port {port}: {error.strerror}"
    return None


def _free_mb() -> int:
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    free_mb = int(fields["MemAvailable"].split()[0]) // 1024
    container = Path("/sys/fs/cgroup/memory.max")
    limit = container.read_text().strip() if container.exists() else "max"
    return free_mb if limit == "max" else min(free_mb, int(limit) // 2**20)
