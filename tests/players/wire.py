"""What a path does to the video's own packets, which an emulated mesh does not carry: capacity, delay and breaks.

The players and servers use the kernel's own TCP, so they meet real handshakes, slow starts and losses. Every packet for
a wire's address is read from a TUN device, and written back later with its two addresses swapped. A player that
connects to that address therefore reaches a server on this machine, which sees the player at that address.
"""

import asyncio
import fcntl
import os
import re
import socket
import struct
import subprocess
import time
from collections import deque
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, suppress

SERVER = "10.1.0.1"
QUEUE_S = 0.5
"""A wire's buffer, at its first capacity. Packets that do not fit are dropped."""
FULL_PACKET_BYTES = 1500
DOWNLOAD_PACKETS = 5
"""After this many full packets in a row, the wire is taken to be in the middle of a segment."""
LONGEST_WAIT_S = 3.0
"""For a download to cut."""
TICK_S = 0.002
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


class Wire:
    """While it is cut it keeps its packets, so that TCP goes on at once when it is mended."""

    def __init__(self, address: str, kbps: float, round_trip_s: float) -> None:
        self.address = address
        self.kbps = kbps
        self.carried = 0
        """Bytes, towards the players."""
        self.requests: list[tuple[float, str]] = []
        """When each was made, and for what."""
        self._one_way_s = round_trip_s / 2
        self._queue_bytes = kbps * 125 * QUEUE_S
        self._ups: deque[tuple[float, bytes]] = deque()  # each with the time at which it arrives
        self._downs: deque[tuple[float, bytes]] = deque()
        self._free_at = 0.0
        self._is_cut = False
        self._cut_is_due = False
        self._full_packets = 0

    def cut(self) -> None:
        self._is_cut = True

    def cut_in_a_download(self) -> None:
        """That is the worst moment for a player, so it is not left to chance."""
        self._cut_is_due = True
        asyncio.get_running_loop().call_later(LONGEST_WAIT_S, self._cut_if_due)

    def mend(self) -> None:
        self._is_cut = False

    def send_up(self, packet: bytes, now: float) -> None:
        if asked := re.findall(rb"(?:GET|Range:) \S+", packet):
            words = b" ".join(asked).decode(errors="replace")
            self.requests.append((now, f"{words} ({self.carried // 1000} kB have arrived)"))
        self._ups.append((now + self._one_way_s, packet))

    def send_down(self, packet: bytes, now: float) -> None:
        bytes_per_s = self.kbps * 125
        if (self._free_at - now) * bytes_per_s < self._queue_bytes:
            self._free_at = max(self._free_at, now) + len(packet) / bytes_per_s
            self._downs.append((self._free_at + self._one_way_s, packet))

    def arrivals(self, now: float) -> Iterator[bytes]:
        while self._ups and self._ups[0][0] <= now and not self._is_cut:
            yield self._ups.popleft()[1]
        while self._downs and self._downs[0][0] <= now and not self._is_cut:
            _, packet = self._downs.popleft()
            self.carried += len(packet)
            self._full_packets = self._full_packets + 1 if len(packet) == FULL_PACKET_BYTES else 0
            if self._full_packets >= DOWNLOAD_PACKETS:
                self._cut_if_due()
            yield packet

    def _cut_if_due(self) -> None:
        if self._cut_is_due:
            self._cut_is_due = False
            self.cut()


@asynccontextmanager
async def connected(wires: list[Wire], ports: set[int]) -> AsyncIterator[None]:
    """The wires lie between players and the servers at those ports. Any other port is reached at once."""
    by_address = {socket.inet_aton(wire.address): wire for wire in wires}
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"wires", IFF_TUN | IFF_NO_PI))
    for command in (f"address add {SERVER}/16 dev wires", "link set wires up txqueuelen 10000"):
        subprocess.run(["ip", *command.split()], check=True)

    def route(packet: bytes, now: float) -> None:
        if wire := by_address.get(packet[16:20]):
            source_port, destination_port = struct.unpack_from("!HH", packet, 20)
            swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]  # Both checksums stay right.
            if source_port in ports:
                wire.send_down(swapped, now)
            elif destination_port in ports:
                wire.send_up(swapped, now)
            else:
                os.write(tun, swapped)

    async def carry() -> None:
        while True:
            now = time.monotonic()
            with suppress(BlockingIOError):
                while True:
                    route(os.read(tun, FULL_PACKET_BYTES), now)
            for wire in wires:
                for packet in wire.arrivals(now):
                    os.write(tun, packet)
            await asyncio.sleep(TICK_S)

    try:
        async with asyncio.TaskGroup() as tasks:
            carrying = tasks.create_task(carry())
            yield
            carrying.cancel()
    finally:
        os.close(tun)
