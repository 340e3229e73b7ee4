"""a - b and c - d are on one channel and disturb each other, but hear nothing of each other. Cables join b, x and c."""

import pytest
from msgspec.structs import replace

from airfare.client import Client
from airfare.model.stream import Result
from airfare_lab.packets.rooftop import API
from tests.radio.linux.roofs import PORT, start, stream, wait

pytestmark = pytest.mark.realtime

RADIO = "channel = 36\nmbps = 20\nlearn = false"
HEAVY = ((12_000, 50.0),)


@pytest.mark.parametrize(("is_named", "result"), [(True, Result.REFUSED), (False, Result.OK)])
def test_relays_that_one_of_them_names_as_rivals_never_grant_the_same_air(roofs, is_named, result):
    roofs.wire("a", "b", RADIO)
    roofs["b"].configure(f'rivals = ["{roofs["c"].v4}"]' * is_named)
    roofs.wire("c", "d", RADIO), roofs.wire("b", "x"), roofs.wire("x", "c")
    for path in "ab", "cd", "bxc", "cxb":
        roofs.route(path)
    roofs.start()
    if is_named:
        wait(lambda: "b" in roofs.status("c")["neighbours"], "the rival")

    async def story(client):
        await start(client, stream("first", roofs["b"].v4, HEAVY))
        with roofs["c"].namespace.entered():
            async with Client(API) as other:
                await start(other, replace(stream("light", roofs["d"].v4, ((500, 50.0),)), port=PORT + 1))
                assert (await other.start(stream("second", roofs["d"].v4, HEAVY))).result is result

    roofs.play("a", story)
