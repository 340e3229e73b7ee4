"""Crowds that are too large for a zone to bargain for each stream. Nothing fails, and no capacity changes."""

from itertools import pairwise
from random import Random

import pytest

from airfare_lab.scenario import Cap, Control
from tests.protocol.meshes import link, mesh, start
from tests.protocol.still_meshes import USUAL, lowest_share_of_the_optimum, nearly_full_row

LADDERS = {"usual": USUAL, "class": ((500, 55.0), (8000, 96.0))}


def row_of_zones(capacities, *events, hop_ms, relays="abcd"):
    rows = enumerate(zip(pairwise(relays), capacities, strict=False), 1)
    links = [link(ends, mbps, channel=channel) for channel, (ends, mbps) in rows]
    duration_s = max(event.t for event in events) + 44
    return mesh(links, *events, ladders=LADDERS, control=Control(hop_ms, 0), fences=True, duration_s=duration_s)


def viewers(order, routes):
    rng = Random(order)
    return [
        start(round(1 + 0.03 * n + rng.uniform(0, 0.05), 3), ends, f"{order}-{n}", "usual")
        for n, ends in enumerate(routes)
    ]


def like_streams(order):
    """The relays' names decide where the stewards are. Every third stream leaves before the last link."""
    relays = [f"{order}{n}" for n in range(4)]
    routes = [(relays[0], relays[2 if n % 3 == 1 else 3]) for n in range(80)]
    return row_of_zones((53.3, 53.9, 41.4), *viewers(order, routes), hop_ms=150, relays=relays)


@pytest.mark.slow
@pytest.mark.parametrize("order", "ach")
def test_eighty_like_streams_across_three_full_zones_come_within_3_percent(order):
    assert lowest_share_of_the_optimum(like_streams(order)) > 0.97


@pytest.mark.slow
def test_streams_whose_caps_are_lifted_in_settled_air_get_their_share():
    changes = (17, 500), (45, None)
    caps = [Cap(t + n / 500, f"a-{n}", kbps) for t, kbps in changes for n in range(0, 200, 2)]
    assert lowest_share_of_the_optimum(row_of_zones([218.5], *viewers("a", ["ab"] * 200), *caps, hop_ms=20)) > 0.97


@pytest.mark.parametrize(("capacities", "weight", "at"), [((33.3, 31.4), 10, 8), ((33.4, 38.8, 47.2), 30, 20)])
def test_a_heavy_stream_gets_its_large_layer_among_forty_light_ones(capacities, weight, at):
    ends = "a", "abcd"[len(capacities)]
    events = *viewers("a", [ends] * 40), start(at, ends, "class", "class", weight=weight)
    assert lowest_share_of_the_optimum(row_of_zones(capacities, *events, hop_ms=20)) > 0.97


@pytest.mark.slow
@pytest.mark.parametrize(("count", "number"), [(80, 2), (250, 23)])
def test_a_crowd_that_has_room_for_only_a_few_large_layers_comes_within_3_percent(count, number):
    """One large layer of a stream in one zone must make way for the small layers of several that cross more."""
    assert lowest_share_of_the_optimum(nearly_full_row(f"tight {count} {number}", count)) > 0.97
