"""A pair of bridged point-to-point radios. Each rooftop sees a wire, and reads its capacity from a status file."""

from collections.abc import Sequence

from airfare_lab.harness.namespace import Namespace
from airfare_lab.packets.rooftop import Rooftop

FRAMING = 1.06  # a capacity counts payload, and `tc` counts frames
BUFFER_S = 0.25


class TrunkRadios:
    def __init__(self, air: Namespace, ends: Sequence[Rooftop], mbps: float) -> None:
        self._air, self._ends = air, ends
        self._status = ends[0].folder / f"to-{ends[1].name}.mbps"
        air.run("ip link add air type bridge mcast_snooping 0", "ip link set air up")
        for here, there in ends, reversed(ends):
            here.namespace.join(f"to-{there.name}", air, f"at-{here.name}")
            air.run(f"ip link set at-{here.name} master air")
            here.add(f"to-{there.name}", f'capacity_file = "{self._status}"')
        self.set_mbps(mbps)

    def set_mbps(self, mbps: float) -> None:
        """At 0 the trunk falls silent, and neither rooftop is told."""
        kbps = round(1000 * FRAMING * mbps)
        queue = f"tbf rate {kbps}kbit burst {max(kbps, 3000)} latency {BUFFER_S}s" if mbps else "pfifo limit 0"
        for end in self._ends:
            self._air.run(f"tc qdisc replace dev at-{end.name} root {queue}")
        if mbps:
            self._status.write_text(f"{mbps}\n")
