"""Network namespaces without names: they and all that runs in them vanish with this process, however it ends."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from airfare_lab.harness.processes import Process, running

CLONE_NEWNET = 0x40000000
OWN = Path("/proc/thread-self/ns/net")
TORN_LISTING = "binop_adjust_one: Assertion"
MOST_TORN_LISTINGS = 2

_libc = ctypes.CDLL(None, use_errno=True)


def _output_of(words: Sequence[str]) -> str:
    return nft_listing(words) if words[0] == "nft" and "list" in words else subprocess.check_output(words, text=True)


def nft_listing(words: Sequence[str]) -> str:
    """nft starts a listing again if the rules change under it, but can fail one assertion before it notices that."""
    for _ in range(1 + MOST_TORN_LISTINGS):
        done = subprocess.run(words, capture_output=True, text=True)
        sys.stderr.write(done.stderr)
        is_torn = done.returncode == -signal.SIGABRT and TORN_LISTING in done.stderr
        if not is_torn:
            break
    done.check_returncode()
    return done.stdout


def what_is_missing(*programs: str) -> str | None:
    """Says why this machine cannot run these programs in namespaces, or returns None if it can."""
    if os.geteuid() != 0:
        return "network namespaces need root"
    if missing := [program for program in ("ip", "setpriv", "unshare", *programs) if not shutil.which(program)]:
        return f"these programs are not installed: {', '.join(missing)}"
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        return "this system allows no network namespaces"
    return None


class Namespace:
    def __init__(self) -> None:
        with _coming_back():
            _check(_libc.unshare(CLONE_NEWNET))
            self._fd = os.open(OWN, os.O_RDONLY)
        self._processes = contextlib.ExitStack()
        self.set("ipv6/conf/default/accept_dad", 0)
        self.run("ip link set lo up")

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """Sockets, threads and processes that this thread makes meanwhile belong here for good."""
        with _coming_back():
            _check(_libc.setns(self._fd, CLONE_NEWNET))
            yield

    def set(self, sysctl: str, value: object) -> None:
        with self.entered():
            Path("/proc/sys/net", sysctl).write_text(str(value))

    def run(self, *commands: str) -> str:
        with self.entered():
            return "".join(_output_of(command.split()) for command in commands)

    def feed(self, command: str, lines: Iterable[str]) -> None:
        """Runs a program that reads its commands from its input."""
        with self.entered():
            subprocess.run(command.split(), input="".join(f"{line}\n" for line in lines), text=True, check=True)

    def spawn(self, arguments: Sequence[object], log: Path, *, piped: bool = False) -> Process:
        """Its output goes to the log, but with `piped` its stdout is ours to read."""
        options = {"stdout": subprocess.PIPE} if piped else {}
        with self.entered():
            return self._processes.enter_context(running(arguments, log, own_session=False, **options))

    def join(self, interface: str, other: "Namespace", its_interface: str) -> None:
        there = f"/proc/{os.getpid()}/fd/{other._fd}"
        self.run(f"ip link add {interface} type veth peer name {its_interface} netns {there}")
        self.run(f"ip link set {interface} up")
        other.run(f"ip link set {its_interface} up")

    def close(self) -> None:
        self._processes.close()
        os.close(self._fd)


@contextlib.contextmanager
def _coming_back() -> Iterator[None]:
    with OWN.open() as here:
        try:
            yield
        finally:
            _check(_libc.setns(here.fileno(), CLONE_NEWNET))


def _check(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
