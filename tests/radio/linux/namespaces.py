"""Network namespaces without names: they vanish with the test, however it ends."""

import contextlib
import ctypes
import os
import shutil
import subprocess
from pathlib import Path

import pytest

CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def require(*programs):
    """Skips the test, saying why. CI has no such excuse."""
    missing = [program for program in ("ip", "tc", "nft", "setpriv", *programs) if not shutil.which(program)]
    if os.geteuid() != 0:
        reason = "network namespaces need root"
    elif subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        reason = "this system allows no network namespaces"
    elif missing:
        reason = f"needs {', '.join(missing)} (apt-get install babeld iproute2 nftables)"
    else:
        return
    (pytest.fail if os.environ.get("CI") and os.geteuid() == 0 else pytest.skip)(reason)


def _check(result):
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def _coming_back():
    with Path("/proc/thread-self/ns/net").open() as here:
        try:
            yield
        finally:
            _check(_libc.setns(here.fileno(), CLONE_NEWNET))


class Namespace:
    def __init__(self):
        with _coming_back():
            _check(_libc.unshare(CLONE_NEWNET))
            self._fd = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self._processes = []
        self.set("ipv6/conf/default/accept_dad", 0)
        self.run("ip link set lo up")

    @contextlib.contextmanager
    def entered(self):
        """Sockets, threads and processes that this thread makes meanwhile belong here for good."""
        with _coming_back():
            _check(_libc.setns(self._fd, CLONE_NEWNET))
            yield

    def set(self, sysctl, value):
        with self.entered():
            Path("/proc/sys/net", sysctl).write_text(str(value))

    def run(self, *commands):
        with self.entered():
            return "".join(subprocess.check_output(command.split(), text=True) for command in commands)

    def spawn(self, arguments, log):
        with self.entered(), log.open("a") as output:
            command = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
            self._processes.append(subprocess.Popen(command, stdout=output, stderr=output))
        return self._processes[-1]

    def join(self, interface, other, its_interface):
        there = f"/proc/{os.getpid()}/fd/{other._fd}"
        self.run(f"ip link add {interface} type veth peer name {its_interface} netns {there}")
        self.run(f"ip link set {interface} up")
        other.run(f"ip link set {its_interface} up")

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()
        os.close(self._fd)
