"""A real gate beside a real relay."""

import asyncio
import contextlib
import json
import math
import os
import signal
import socket
import struct
import subprocess
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from airfare.client import Client
from airfare_lab.packets.rooftop import API
from tests.radio.linux.roofs import PATIENCE_S, wait, wrap
from tests.radio.linux.traffic import Download, until

pytestmark = pytest.mark.realtime

GATE = '[[gate.households]]\nprefix = "10.64.0.0/16"\nlength = 24'


def is_gated(rooftop):
    return "table inet airfare_gate" in rooftop.namespace.run("nft list ruleset")


def test_households_are_not_slowed_and_are_reported_while_the_gateways_disk_is_full(roofs):
    """The relay can then start no stream."""
    roofs.wire("a", "b")
    host, viewer = roofs.household("b", "10.64.7.0/24")
    roofs.route("ab", "10.64.7.0/24"), roofs.route("ba")
    roofs["a"].configure(GATE)
    (data := roofs["a"].folder / "data").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", data]).returncode:
        pytest.skip("it cannot mount a small disk")
    roofs.stack.callback(subprocess.run, ["umount", "--lazy", data], check=True)
    roofs.start()
    roofs["a"].start_gate()
    wait(lambda: is_gated(roofs["a"]), "the gate")
    with contextlib.suppress(OSError), (data / "filler").open("wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))

    async def story(client):
        with contextlib.closing(Download(roofs["a"].namespace, host, viewer, 443)) as download:
            await until(lambda: download.received > 5_000_000, "what would take 200 s at 200 kbps", 5)
            await until(lambda: roofs.status("a")["gate"]["report"]["unmanaged"], "the gate to say so")
            assert await download.kbps(3) > 90_000
            (data / "filler").unlink()
            await until(lambda: roofs.status("a")["gate"]["report"]["managed"], "its stream", PATIENCE_S)

    roofs.play("a", story)


def forge_sources(host, to):
    """Packets from each /56 of fd64::/40 in turn, and from the host's own throughout.

    To be counted, each must send for over half a second with no rest. So a new one begins only when no packet of an
    earlier one is due, and a busy machine merely takes longer.
    """
    with host.entered(), socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_RAW) as out:
        rest = socket.inet_pton(socket.AF_INET6, to) + struct.pack("!HHHH", 1, 9, 400, 1) + bytes(392)
        waiting, sending = deque(range(65536)), deque([(0, 1, math.inf)])  # when it is due, its /56, and packets left
        while waiting or len(sending) > 1:
            has_time = waiting and time.monotonic() < sending[0][0]
            due_at, household, left = (0, waiting.popleft(), 6) if has_time else sending.popleft()
            if (early_s := due_at - time.monotonic()) > 0:
                time.sleep(early_s)
            source = b"\xfd\x64\0\0\0" + household.to_bytes(2) + (2).to_bytes(9)
            out.sendto(struct.pack("!IHBB", 6 << 28, 400, 17, 64) + source + rest, (to, 0))
            if left > 1:
                sending.append((time.monotonic() + 0.11, household, left - 1))


def megabytes_of(pid):
    """With its children, as systemd counts them."""
    try:
        resident = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 2**20
        children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")).split()
        return resident + sum(
            megabytes_of(each) for each in children if "nft" in Path(f"/proc/{each}/comm").read_text()
        )
    except OSError:
        return 0


def behind_an_upload_gate(roofs):
    """The pool is that of docs/gate.md."""
    roofs.wire("a", "b")
    a, b, (host, _) = roofs["a"], roofs["b"], roofs.household("a", "10.64.1.0/24")
    a.namespace.set("ipv6/conf/all/forwarding", 1)
    a.namespace.run("ip address add fd64:0:0:100::1/64 dev lan1", f"ip route add {b.v6} via fe80::b dev to-b")
    b.namespace.run("ip address add fe80::b/64 dev to-a")
    host.run("ip address add fd64:0:0:100::2/64 dev eth0", "ip route add default via fd64:0:0:100::1")
    mac = json.loads(a.namespace.run("ip -json link show lan1"))[0]["address"]
    host.run(f"ip neighbour replace fd64:0:0:100::1 lladdr {mac} dev eth0")
    a.configure(f'[[gate.households]]\nprefix = "fd64::/40"\nlength = 56\nuploads_to = "{b.v6}"')
    roofs.start()
    a.start_gate()
    wait(lambda: is_gated(a), "the gate")
    return host


def counted(rooftop):
    return rooftop.namespace.run("nft list set inet airfare_gate drawn0").count("counter packets")


def test_forged_sources_are_not_counted_as_households(roofs):
    forge_sources(behind_an_upload_gate(roofs), roofs["b"].v6)
    assert counted(roofs["a"]) == 1


def test_forged_sources_fill_no_table_on_a_kernel_that_lacks_nft_fib(roofs, tmp_path, monkeypatch):
    wrap("nft", 'case "$script" in *"fib saddr"*) exit 1;; esac', tmp_path, monkeypatch)
    host = behind_an_upload_gate(roofs)
    monkeypatch.undo()
    assert "fib saddr" not in roofs["a"].namespace.run("nft list table inet airfare_gate")
    forge_sources(host, roofs["b"].v6)
    assert counted(roofs["a"]) == 1


def test_a_household_that_may_use_the_whole_pool_cannot_take_the_gate_past_its_memory_limit(roofs):
    """`MemoryMax` is 200M in packaging/airfare-gate.service."""
    host = behind_an_upload_gate(roofs)
    roofs["a"].namespace.run("ip route add fd64::/40 via fd64:0:0:100::2")
    most = most_counted = 0
    with ThreadPoolExecutor() as threads:
        forging = threads.submit(forge_sources, host, roofs["b"].v6)
        is_over = False
        while not is_over:  # On a busy machine, the first counters expire before the last source is forged.
            is_over, most_counted = forging.done(), max(most_counted, counted(roofs["a"]))
            for _ in range(400):
                time.sleep(0.02)
                most = max(most, megabytes_of(roofs["a"].gate.pid))
        forging.result()
    print(f"{most:.0f} MB")
    assert most < 200
    assert 10_000 < most_counted < 20_000


def test_a_gate_takes_up_a_new_token_and_new_households_when_its_relay_is_restarted(roofs):
    roofs.wire("a", "b")
    host, viewer = roofs.household("b", "10.65.7.0/24")
    roofs.route("ab", "10.65.7.0/24"), roofs.route("ba")
    gateway, token = roofs["a"], "x" * 32
    gateway.configure(GATE)
    roofs.start()
    gateway.start_gate()
    wait(lambda: is_gated(gateway), "the gate")
    (gateway.folder / "token").write_text(token)
    gateway.configure(GATE.replace("10.64", "10.65") + '\n[api]\ntoken_file = "token"')
    time.sleep(2)
    assert "10.65." not in gateway.namespace.run("nft list ruleset")
    gateway.gate.send_signal(signal.SIGSTOP)  # so that it never sees its relay away
    roofs.crash("a")
    gateway.start_relay()

    async def story():
        async with Client(API, token, patience_s=PATIENCE_S) as client, asyncio.timeout(PATIENCE_S):
            try:
                await client.status()
            finally:
                gateway.gate.send_signal(signal.SIGCONT)
            with contextlib.closing(Download(gateway.namespace, host, viewer, 443)):
                while not await client.sessions():
                    await asyncio.sleep(0.2)

    with gateway.namespace.entered():
        asyncio.run(story())
