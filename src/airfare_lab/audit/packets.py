"""What viewers got on an 802.11 MAC, packet by packet."""

from collections.abc import Iterable
from statistics import fmean

from airfare_lab.audit.run import Run
from airfare_lab.record import Airtime, Packets

PACKET_MBIT = 1316 * 8 / 1e6
BASE, UPPER, EVERY = slice(1), slice(1, None), slice(None)  # layers


def on_wifi(run: Run) -> bool:
    """Whether the run used the 802.11 model, where a scenario's capacities are only claims and cannot judge load."""
    return any(isinstance(line, Airtime | Packets) for line in run.lines)


def delivered_mbit(lines: Iterable[Packets]) -> float:
    return PACKET_MBIT * sum(sum(line.got) for line in lines)


def loss(lines: Iterable[Packets], layers: slice) -> float | None:
    sent = got = 0
    for line in lines:
        sent += sum(line.sent[layers])
        got += sum(line.got[layers])
    return 1 - got / sent if sent else None


def delivery(run: Run) -> dict[str, float | None]:
    packets, airtimes = run.each(Packets), run.each(Airtime)
    return {
        "loss": loss(packets, EVERY),
        "base_loss": loss(packets, BASE),
        "delivered_mbps": delivered_mbit(packets) / run.duration_s,
        "control_air": fmean(line.control for line in airtimes) if airtimes else None,
    }
