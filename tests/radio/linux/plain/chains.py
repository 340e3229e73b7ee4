"""Rows of rooftops, of which only some run a relay. In a row's description, those have capital letters."""

import asyncio
import contextlib
from itertools import pairwise

from airfare.model.stream import State
from tests.radio.linux.roofs import at_the_top, wait
from tests.radio.linux.traffic import Download, token_bucket

GATE = '[[gate.households]]\nprefix = "10.64.0.0/16"\nlength = 24'


def chain(roofs, names, settings="mbps = 100"):
    """Wires these rooftops in a row, with routes between all of them."""
    names = names.lower()
    for a, b in pairwise(names):
        roofs.wire(a, b, settings)
    for end in range(len(names)):
        roofs.route(names[: end + 1]), roofs.route(names[end:][::-1])


def household(roofs, path, number):
    host, address = roofs.household(path[-1], subnet := f"10.64.{number}.0/24")
    roofs.route(path, subnet)
    return host, address


def start_relays(roofs, names):
    relays = [name.lower() for name in names if name.isupper()]
    for name in relays:
        roofs[name].start_relay()
    for name in relays:
        wait(lambda name=name: roofs.status(name).get("ready"), f"{name} to be ready")


def viewer_at_the_end(roofs, names):
    """Builds a row and starts its relays. Returns the address of a household behind its last rooftop."""
    chain(roofs, names)
    _, address = household(roofs, names.lower(), 7)
    start_relays(roofs, names)
    return address


def set_mbps(roofs, here, there, mbps, queue_bytes=600_000):
    """Gives a link one deep queue that knows no priorities, as a closed radio has."""
    router, device = roofs[here].namespace, f"to-{there}"
    router.run(f"ip link set {device} gso_max_segs 1")
    bucket, queue_bytes = token_bucket(1000 * mbps, queue_bytes)
    router.run(f"tc qdisc replace dev {device} root handle 1: {bucket} limit {queue_bytes}")


def takes(sender, path, *, tail=False):
    grant = sender.grant
    return (grant.state, grant.path, bool(grant.tail)) == (State.ACTIVE, tuple(path), tail)


def download(roofs, host, address, port=443, source="a"):
    return roofs.stack.enter_context(
        contextlib.closing(Download(roofs[source].namespace, host, address, port, b"cubic"))
    )


def watch(roofs, address, story):
    """Starts a stream from a, and gives the story its client and its sender once it has its top layer."""

    async def whole_story(client):
        async with at_the_top(client, "news", address) as sender:
            await story(client, sender)

    roofs.play("a", whole_story)


async def stays(condition, seconds):
    for _ in range(10 * seconds):
        await asyncio.sleep(0.1)
        assert condition()
