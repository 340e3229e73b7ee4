"""What an operator would run in airfare's place: a tree of shapers in front of each gateway, as in LibreQoS.

The tree follows the routes as they are when the evening begins. Each trunk has its nominal rate, each village a total,
and each rooftop a ceiling. Households have equal shares, in short queues, and lend each other what they leave. Small
packets go first, and calls get the mark that a gate would give them.
"""

import asyncio
import contextlib
import socket
import struct
import time
from collections import deque
from collections.abc import AsyncIterator, Iterator, Sequence
from itertools import count

from msgspec import Struct

from airfare.gate.classifier import QUIC_PORT
from airfare.model.marks import VOICE_MARK
from airfare_lab.packets.mesh import Mesh
from airfare_lab.packets.script import Script, Sharing

UNTUNED_SHARE = 0.45  # of the link by which traffic enters a village, if the evening's file gives no total
PATH_SHARE = 0.8  # of what the path to a rooftop carries alone, for its ceiling
MOST_DEPTH = 6  # HTB has eight levels, and the root and the households take two
UNLIMITED_KBPS, LEAST_KBPS = 2_000_000, 8
FRAME_BYTES = 1514
FIFO = "tbf rate 10gbit burst 10000 limit 20000"  # TBF is the one FIFO that splits offloaded packets
SMALL_BYTES = 300  # voice, DNS and acknowledgements
ROOT, SMALL, BRANCHES, HOUSEHOLDS, BULK = 1, 2, 0x100, 0x400, 0x600  # classes
REST_MS, RESTLESS_S, VIEWER_WEIGHT = 400, 20, 4  # a household that never rests is taken to be downloading

PING_S, PINGS, LATE_PINGS, LATE_S = 0.05, 6, 3, 0.2
CUT, RAISE, GAP_S, BUSY = 0.9, 1.04, 0.5, 0.75
LEAST_SHARE, MOST_SHARE = 0.25, 1.5  # of the total in the evening's file

_ECHO = struct.Struct("!BBHHH")


class Branch(Struct, frozen=True):
    """A class with others under it."""

    number: int
    parent: int
    depth: int
    kbps: float


class Shaper:
    """On the provider's interface toward one gateway."""

    def __init__(self, mesh: Mesh, script: Script, gateway: str, sharing: Sharing) -> None:
        self._mesh, self._sharing, self._interface = mesh, sharing, f"to-{gateway}"
        self._paths = {name: path for name, path in mesh.paths().items() if path[0] == gateway}
        self._branches = [Branch(ROOT, 0, 0, UNLIMITED_KBPS)]
        self._rooftops = {gateway: self._branches[0]}  # the branch that each one's households hang on
        self._villages: dict[str, Branch] = {}  # by the rooftop at which the traffic enters
        self._grow(script, script.shapers.get(sharing) or script.shapers.get(Sharing.FIXED, {}))

    async def run(self) -> None:
        households = [each for each in self._mesh.households if each.plan.at in self._paths]
        self._mesh.provider.feed("tc -batch -", self._classes([each.plan.at for each in households]))
        self._mesh.provider.feed("nft -f -", self._rules([each.subnet for each in households]))
        if self._sharing in (Sharing.AUTORATE, Sharing.AUTORATE_VIEWERS):
            await asyncio.gather(*map(self._adapt, self._villages))

    def _grow(self, script: Script, totals_mbps: dict[str, float]) -> None:
        graph, air_s = script.graph(), dict.fromkeys(self._paths, 0.0)  # seconds of a village's air for a megabit
        for *_, near, far in sorted((path for path in self._paths.values() if len(path) > 1), key=len):
            link, above = graph.edges[near, far], self._rooftops[near]
            if link["village"] is None:
                self._rooftops[far] = self._branch(above, 1000 * link["mbps"])
                continue
            if not air_s[near]:
                if near not in self._villages:
                    total_mbps = totals_mbps.get(near, UNTUNED_SHARE * link["mbps"])
                    self._villages[near] = self._branch(above, 1000 * total_mbps)
                above = self._villages[near]
            air_s[far] = air_s[near] + 1 / link["mbps"]
            self._rooftops[far] = self._branch(above, PATH_SHARE * 1000 / air_s[far])

    def _branch(self, above: Branch, kbps: float) -> Branch:
        if above.depth == MOST_DEPTH:
            return above
        self._branches.append(Branch(BRANCHES + len(self._branches), above.number, above.depth + 1, kbps))
        return self._branches[-1]

    async def _adapt(self, hub: str) -> None:
        """As cake-autorate does: it cuts a village's total while pings come late, and raises it while it is in use."""
        village, passed = self._villages[hub], {name for path in self._paths.values() for name in path[:-1]}
        ends = [name for name, path in self._paths.items() if hub in path[:-1] and name not in passed]
        kbps, changed_at, sent = village.kbps, time.monotonic(), self._sent_bytes(village)
        async for late in self._lateness([self._mesh.rooftops[name].v4 for name in ends]):
            if (waited_s := time.monotonic() - changed_at) < GAP_S:
                continue
            before, sent, changed_at = sent, self._sent_bytes(village), time.monotonic()
            used_kbps = (sent - before) / 125 / waited_s
            wanted = CUT * kbps if late else RAISE * kbps if used_kbps > BUSY * kbps else kbps
            kbps = min(max(wanted, LEAST_SHARE * village.kbps), MOST_SHARE * village.kbps)
            self._mesh.provider.run(f"tc {self._class(village.number, village.parent, kbps)}")

    async def _lateness(self, reflectors: Sequence[str]) -> AsyncIterator[bool]:
        """After each round of pings, whether some reflector's have lately been late."""
        least = dict.fromkeys(reflectors, 1.0)
        lately = {address: deque([False], maxlen=PINGS) for address in reflectors}
        with self._mesh.provider.entered():
            pings = socket.socket(type=socket.SOCK_RAW | socket.SOCK_NONBLOCK, proto=socket.IPPROTO_ICMP)
        sent_at: dict[int, float] = {}

        def hear() -> None:
            packet, (address, _) = pings.recvfrom(200)
            kind, _, _, _, number = _ECHO.unpack_from(packet, 20)
            if kind == 0 and address in least and number in sent_at:
                least[address] = min(least[address], seconds := time.monotonic() - sent_at[number])
                lately[address].append(seconds > least[address] + LATE_S)

        asyncio.get_running_loop().add_reader(pings, hear)
        with pings, contextlib.ExitStack() as stack:
            stack.callback(asyncio.get_running_loop().remove_reader, pings)
            for number in count():
                sent_at[number] = time.monotonic()
                for address in reflectors:
                    with contextlib.suppress(OSError):
                        pings.sendto(_ECHO.pack(8, 0, 0xF7FF - number, 0, number), (address, 0))
                await asyncio.sleep(PING_S * len(reflectors))
                yield any(sum(each) >= LATE_PINGS for each in lately.values())

    def _sent_bytes(self, branch: Branch) -> int:
        listing = self._mesh.provider.run(
            f"tc -statistics class show dev {self._interface} classid 1:{branch.number:x}"
        )
        return int(listing.partition("Sent ")[2].split()[0])

    def _classes(self, rooftops: Sequence[str]) -> Iterator[str]:
        """`rooftops` has that of each household."""
        yield f"qdisc add dev {self._interface} root handle 1: htb default {SMALL}"
        yield from (self._class(branch.number, branch.parent, branch.kbps) for branch in self._branches)
        yield self._class(SMALL, ROOT, UNLIMITED_KBPS)
        for number, rooftop in enumerate(rooftops):
            for leaf, weight in (HOUSEHOLDS + number, VIEWER_WEIGHT), (BULK + number, 1):
                yield self._class(leaf, self._rooftops[rooftop].number, UNLIMITED_KBPS, weight)
                yield f"qdisc add dev {self._interface} parent 1:{leaf:x} {FIFO}"

    def _class(self, number: int, parent: int, most_kbps: float, weight: int = 1) -> str:
        """Only the root and its children have rates of their own. The rest borrow, and so obey every ceiling above."""
        kbps = most_kbps if parent <= ROOT else LEAST_KBPS
        return (
            f"class replace dev {self._interface} parent 1:{parent:x} classid 1:{number:x} htb rate {kbps:.0f}kbit"
            f" ceil {most_kbps:.0f}kbit burst {2 * kbps + 3000:.0f} cburst {2 * most_kbps + 3000:.0f}"
            f" quantum {weight * FRAME_BYTES}"
        )

    def _rules(self, subnets: Sequence[str]) -> Iterator[str]:
        yield f"table ip {self._interface} {{"
        for name, timeout in ("flowing", f"{REST_MS}ms"), ("rested", f"{RESTLESS_S}s"):
            yield f"set {name} {{ type ipv4_addr; flags dynamic; timeout {timeout}; }}"
        yield "chain out { type filter hook postrouting priority 0;"
        yield f'oifname != "{self._interface}" accept'
        yield f"udp dport != {QUIC_PORT} meta length <= {SMALL_BYTES} ip dscp set {VOICE_MARK}"
        yield f"meta length <= {SMALL_BYTES} accept"
        yield "ip daddr != @flowing update @rested { ip daddr }"
        yield "update @flowing { ip daddr }"
        for number, subnet in enumerate(subnets):
            yield f"ip daddr {subnet} meta priority set 1:{HOUSEHOLDS + number:x}"
            if self._sharing in (Sharing.FIXED_VIEWERS, Sharing.AUTORATE_VIEWERS):
                yield f"ip daddr {subnet} ip daddr != @rested meta priority set 1:{BULK + number:x}"
        yield from "}}"
