"""Net-SNMP's own agent, with made-up figures of a radio. Run as a program, this is its `pass_persist` script."""

import json
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

UBIQUITI = "1.3.6.1.4.1.41112.1"
SNMPD = Path(sys.prefix, "snmpd/usr/sbin/snmpd")
MODULES = "pass_persist,vacm_conf"  # Its others read the interfaces, and wait for whoever else changes any.
COMMUNITY = "a-secret-community"
TICKING = "ticking"


def airmax(*stations, airtime=500):
    """Each station has an address and its kbps."""
    values = {"4.1.1.4.1": 5200, "4.6.1.7.1": airtime}
    for number, (address, kbps) in enumerate(stations, 1):
        columns = {10: address, 15: TICKING, 17: kbps, 18: kbps // 2}
        values |= {f"4.7.1.{column}.1.2.0.0.0.0.{number}": value for column, value in columns.items()}
    return values


class Agent:
    def __init__(self, folder, host, port):
        self.url, self.credentials_file = f"snmp://{host}:{port}", folder / "community"
        self.credentials_file.write_text(COMMUNITY + "\n")
        self._figures, self._config, self._log = folder / "figures.json", folder / "snmpd.conf", folder / "snmpd.log"
        script = f"{sys.executable} -S {__file__} {self._figures}"
        self._config.write_text(f"rocommunity {COMMUNITY}\npass_persist .{UBIQUITI} {script}\n")
        self.command = [SNMPD, "-f", "-C", "-c", self._config, "-m", "", "-I", MODULES, "-Lf", self._log]
        self.command += [f"--persistentDir={folder}", f"udp:{host}:{port}"]
        self.say({})

    def say(self, values):
        self._figures.with_suffix(".new").write_text(json.dumps(values))
        self._figures.with_suffix(".new").replace(self._figures)

    def is_up(self):
        return self._log.exists() and "NET-SNMP version" in self._log.read_text()

    @contextmanager
    def running(self):
        with subprocess.Popen(self.command) as process:
            try:
                yield process
            finally:
                process.kill()


def numbers(oid):
    return tuple(map(int, oid.strip(". \n").split(".")))


def serve(figures):
    for command in iter(sys.stdin.readline, ""):
        if command.strip() == "PING":
            print("PONG", flush=True)
            continue
        asked = numbers(sys.stdin.readline())
        values = sorted((numbers(f"{UBIQUITI}.{oid}"), value) for oid, value in json.loads(figures.read_text()).items())
        found = [each for each in values if (each[0] == asked if command.strip() == "get" else each[0] > asked)]
        if not found:
            print("NONE", flush=True)
            continue
        oid, value = found[0]
        kind = "timeticks" if value == TICKING else "integer" if isinstance(value, int) else "ipaddress"
        value = int(100 * time.monotonic()) % 2**31 if value == TICKING else value
        print("." + ".".join(map(str, oid)), kind, value, sep="\n", flush=True)


if __name__ == "__main__":
    serve(Path(sys.argv[1]))
