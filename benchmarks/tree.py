"""Measures a real gate's control loop on a tree of 3,000 households, 300 sectors and 50 towers. It needs root.

    gateway - a plain core router, with a plain queue for each sector - the households

Three households on each sector are sent a steady flow. Then thirty sectors fade at once, to half of what they are sent.
The flows are small, so this says nothing of the rate at which the kernel can forward.
"""

import json
import math
import multiprocessing
import os
import socket
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from tests.gate.test_libreqos import row, site
from tests.gate.test_listing import LIBREQOS
from tests.radio.linux.plain.chains import chain, start_relays
from tests.radio.linux.roofs import Roofs, wait

SECTORS, PER_TOWER, PER_SECTOR, BUSY = 300, 6, 10, 3
FADING = range(0, SECTORS, 10)
STATED_MBPS, FADING_LOAD_MBPS, FADED_MBPS, OTHER_LOAD_MBPS = 20, 4, 2, 0.3
PACKET_BYTES, TICK_S, PHASE_S = 1400, 0.005, 30


def address(sector: int, household: int) -> str:
    return f"10.{64 + sector // 256}.{sector % 256}.{household + 1}"


def radio(sector: int, mbps: float) -> str:
    return f"class replace dev to-c parent 1: classid 1:{sector + 1:x} htb rate {mbps}mbit quantum 1514"


def build(roofs: Roofs) -> None:
    chain(roofs, "abc", "mbps = 10000")
    roofs.route("abc", "10.64.0.0/15")
    roofs["c"].namespace.run("ip route add local 10.64.0.0/15 dev lo")
    roofs["c"].namespace.feed(
        "nft -f -", ["table ip sink { chain c { type filter hook input priority 0; udp dport 443 drop; }; }"]
    )
    lines = ["qdisc add dev to-c root handle 1: htb"]
    for sector in range(SECTORS):
        match = f"match ip dst {address(sector, -1)}/24 flowid 1:{sector + 1:x}"
        lines += [radio(sector, 1.05 * STATED_MBPS), f"qdisc add dev to-c parent 1:{sector + 1:x} pfifo limit 200"]
        lines += [f"filter add dev to-c protocol ip prio 1 u32 {match}"]
    roofs["b"].namespace.feed("tc -batch -", lines)
    towers = {
        f"tower {first}": site(100, children={f"s{n}": site(STATED_MBPS) for n in range(first, first + PER_TOWER)})
        for first in range(0, SECTORS, PER_TOWER)
    }
    rows = (row(f"{s}-{n}", address(s, n), f"s{s}") for s in range(SECTORS) for n in range(PER_SECTOR))
    (roofs["a"].folder / "network.json").write_text(json.dumps(towers))
    (roofs["a"].folder / "ShapedDevices.csv").write_text(LIBREQOS + "".join(rows))
    roofs["a"].configure('[households]\nfile = "ShapedDevices.csv"\n[gate]')


def send(roofs: Roofs) -> None:
    with roofs["a"].namespace.entered():
        out = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    out.setsockopt(socket.SOL_SOCKET, 32, 2**28)  # SO_SNDBUFFORCE, so that one full queue holds back no other flow
    per_s = [(FADING_LOAD_MBPS if n in FADING else OTHER_LOAD_MBPS) * 1e6 / 8 / PACKET_BYTES for n in range(SECTORS)]
    to = [[(address(sector, n), 443) for n in range(BUSY)] for sector in range(SECTORS)]
    sent, began_at, payload = [0] * SECTORS, time.monotonic(), bytes(PACKET_BYTES)
    while True:
        time.sleep(TICK_S)
        seconds = time.monotonic() - began_at
        for sector in range(SECTORS):
            while sent[sector] < per_s[sector] * seconds + sector / SECTORS:
                out.sendto(payload, to[sector][sent[sector] % BUSY])
                sent[sector] += 1


def links(roofs: Roofs) -> dict[str, list]:
    """Each link's figures toward the households."""
    gate = roofs.status("a").get("gate")
    return {each[0]: each[2] for each in gate["report"]["links"]} if gate else {}


def used_s(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def await_calm(roofs: Roofs) -> None:
    """Listing the classes would take the kernel too long."""
    began_at, before_s = time.monotonic(), -math.inf
    while (now_s := used_s(roofs["a"].gate.pid)) > before_s + 1:
        before_s = now_s
        time.sleep(5)
    print(f"the gate has settled within {time.monotonic() - began_at - 5:.0f} s", flush=True)


def costs(roofs: Roofs, phase: str) -> None:
    def probes() -> int:
        names, counts = (line.split() for line in roofs["a"].namespace.run("grep ^Icmp: /proc/net/snmp").splitlines())
        return int(counts[names.index("InMsgs")])

    pids = {"gate": roofs["a"].gate.pid, "relay": roofs["a"].relay.pid}
    before_s, probes_before = {name: used_s(pid) for name, pid in pids.items()}, probes()
    time.sleep(PHASE_S)
    words = [f"{(probes() - probes_before) / PHASE_S:.0f} probes a second"]
    for name, pid in pids.items():
        megabytes = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6
        words.append(f"the {name} {(used_s(pid) - before_s[name]) / PHASE_S:.1%} of a core and {megabytes:.0f} MB")
    print(f"{phase}: {', '.join(words)}", flush=True)


def fade(roofs: Roofs) -> None:
    """A fade counts as followed when the relay has heard of it, which can be a second after the gate has cut."""
    roofs["b"].namespace.feed("tc -batch -", [radio(sector, FADED_MBPS) for sector in FADING])
    faded_at, followed_s = time.monotonic(), {}
    while len(followed_s) < len(FADING) and time.monotonic() < faded_at + 20:
        for name, down in links(roofs).items():
            if down[0] < 1100 * FADED_MBPS:
                followed_s.setdefault(name, time.monotonic() - faded_at)
        time.sleep(0.1)
    times_s = sorted(followed_s.get(f"s{sector}", math.inf) for sector in FADING)
    print(f"{len(FADING)} fades: half are followed in {median(times_s):.1f} s, and all in {times_s[-1]:.1f} s")


def main() -> None:
    with ExitStack() as stack:
        roofs = Roofs(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        build(roofs)
        start_relays(roofs, "A")
        roofs["a"].start_gate()
        wait(lambda: len(links(roofs)) > SECTORS + SECTORS // PER_TOWER, "the tree")
        await_calm(roofs)
        costs(roofs, "idle")
        (sender := multiprocessing.Process(target=send, args=(roofs,), daemon=True)).start()
        stack.callback(sender.kill)
        time.sleep(5)
        costs(roofs, "busy")
        fade(roofs)
        costs(roofs, "faded")
        wrong = {name for name, down in links(roofs).items() if down[1]} - {f"s{sector}" for sector in FADING}
        print(f"{len(wrong)} other links are under their stated rates")


if __name__ == "__main__":
    main()
