"""Counts the packets that leave without their mark while grants and streams change as fast as they can."""

import asyncio
import re
import subprocess
import sys
import time

from airfare.model.stream import Grant, State, Stream
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.settings import InterfaceSettings, LinuxSettings

WIRING = """ip link add mesh0 type veth peer name far; ip link set far up; ip link set mesh0 up
ip address add 10.0.0.1/24 dev mesh0; ip neighbour add 10.0.0.2 lladdr 02:00:00:00:00:02 dev mesh0
nft 'table inet count { chain c { type filter hook postrouting priority 0;
udp dport 5000 ip dscp 7 counter; udp dport 5000 ip dscp != 7 counter; }; }'"""
SENDER = """import socket
out = socket.socket(type=socket.SOCK_DGRAM); out.setsockopt(0, socket.IP_TOS, 7 << 2)
while True: out.sendto(bytes(50), ("10.0.0.2", 5000))"""
LADDER = (1_000_000, 50.0), (2_000_000, 60.0)


async def main():
    async def grant(port, state, kbps):
        enforcer.grant(Stream(str(port), "10.0.0.2", LADDER, 0, port=port), Grant(str(port), (1, 1), state, kbps))
        enforcer.when_applied((done := asyncio.Event()).set)
        await done.wait()

    subprocess.run(WIRING, shell=True, check=True)
    enforcer, changes = TcEnforcer(LinuxSettings((InterfaceSettings("mesh0"),))), 0
    await enforcer.open()
    enforcer.resume([])
    await grant(5000, State.ACTIVE, 1_000_000)
    with subprocess.Popen([sys.executable, "-c", SENDER]) as sender:
        ends_at = time.monotonic() + 25
        while time.monotonic() < ends_at:
            await grant(5000, State.ACTIVE, LADDER[changes // 2 % 2][0])
            await grant(5001, *((State.ACTIVE, 1_000_000), (State.STOPPED, 0))[changes // 2 % 2])
            changes += 2
        sender.kill()
    marked, bare = re.findall(r"packets (\d+)", subprocess.getoutput("nft list table inet count"))
    print(f"{changes} changes: {bare} of {int(marked) + int(bare)} packets lost their mark")


asyncio.run(main())  # Run it as: unshare --net python marks.py
