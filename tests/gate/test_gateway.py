"""A real gate beside a real relay."""

import asyncio
import contextlib
import signal
import subprocess
import time

import pytest

from airfare.client import Client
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
