"""A real gate beside a real relay."""

import asyncio
import contextlib
import os
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

import pytest

from airfare.client import Client
from airfare.gate.numbers import HOUSEHOLDS, MAJOR, Part, household_class
from airfare_lab.packets.rooftop import API
from tests.radio.linux.roofs import PATIENCE_S, wait
from tests.radio.linux.traffic import Download, until

pytestmark = pytest.mark.realtime

GATE = '[[gate.households]]\nprefix = "10.64.0.0/16"\nlength = 24'


def is_gated(rooftop):
    return "afh_up" in rooftop.namespace.run("ip link")


def test_households_are_shaped_and_not_slowed_while_the_gateways_disk_is_full(roofs):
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
            await until(lambda: roofs.status("a")["gate"]["report"]["managed"], "its class")
            assert await download.kbps(3) > 90_000

    roofs.play("a", story)


def forge_sources(host, to, stop):
    """Large packets from each /56 of fd64::/40 in turn, again and again."""
    with host.entered(), socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_RAW) as out:
        rest = socket.inet_pton(socket.AF_INET6, to) + struct.pack("!HHHH", 1, 9, 400, 1) + bytes(392)
        for household in cycle(range(2, 65536)):
            source = b"\xfd\x64\0\0\0" + household.to_bytes(2) + (2).to_bytes(9)
            out.sendto(struct.pack("!IHBB", 6 << 28, 400, 17, 64) + source + rest, (to, 0))
            if household % 10 == 0 and stop.wait(0.01):
                return


def megabytes_of(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 2**20


def test_forged_sources_that_use_up_the_numbers_shut_no_newcomer_out_and_keep_the_gate_within_its_memory(roofs):
    """`MemoryMax` is 200M in packaging/airfare-gate.service."""
    roofs.wire("a", "b", "mbps = 100")
    a, b, (host, address) = roofs["a"], roofs["b"], roofs.household("b", "10.64.7.0/24")
    roofs.route("ab", "10.64.7.0/24"), roofs.route("ba")
    a.namespace.run("ip address add fe80::a/64 dev to-b", "ip route add fd64::/40 via fe80::b dev to-b")
    b.namespace.run("ip address add fe80::b/64 dev to-a", f"ip route add {a.v6} via fe80::a dev to-a")
    a.configure(f'{GATE}\n[[gate.households]]\nprefix = "fd64::/40"\nlength = 56')
    roofs.start()
    a.start_gate()
    wait(lambda: is_gated(a), "the gate")

    def has_the_last_number():
        last = f"{MAJOR:x}:{household_class(HOUSEHOLDS[-1], Part.BULK):x}"
        return last in a.namespace.run(f"tc class show dev afh_down classid {last}")

    async def story(_):
        await until(has_the_last_number, "the numbers to run out", 4 * PATIENCE_S)
        with contextlib.closing(Download(a.namespace, host, address, 443)):
            await until(lambda: roofs.status("a")["gate"]["report"]["managed"] == 1, "the newcomer", PATIENCE_S)
        assert megabytes_of(a.gate.pid) < 200

    with ThreadPoolExecutor() as threads:
        forging = threads.submit(forge_sources, b.namespace, a.v6, stop := threading.Event())
        try:
            roofs.play("a", story)
        finally:
            stop.set()
        forging.result()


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
    with contextlib.closing(Download(gateway.namespace, host, viewer, 444)):
        time.sleep(3)
        assert not roofs.status("a")["gate"]["report"]["managed"]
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
                while not (await client.status()).gate.report.managed:
                    await asyncio.sleep(0.2)

    with gateway.namespace.entered():
        asyncio.run(story())
