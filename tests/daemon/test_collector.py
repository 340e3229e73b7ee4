"""A relay frees its reference cycles in short steps. These tests count objects, and time nothing."""

import asyncio
import gc
import weakref
from contextlib import contextmanager

import pytest

from airfare.daemon import collector
from airfare.daemon.collector import BATCH_OBJECTS, YOUNG_OBJECTS, collect_in_steps, collecting_by_growth
from airfare_lab.scenario import Pause, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import mesh, start


class Node:
    __slots__ = ("__weakref__", "others")

    def __init__(self, *others):
        self.others = list(others)


def ring(length):
    first = last = Node()
    for _ in range(length - 1):
        last = Node(last)
    first.others.append(last)
    return first


@pytest.fixture(autouse=True)
def only_young_collections():
    usual = gc.get_threshold()
    gc.collect()
    gc.freeze()
    gc.set_threshold(YOUNG_OBJECTS, collector.NEVER, collector.NEVER)
    yield
    gc.set_threshold(*usual)


@contextmanager
def sizes_of_collections():
    """Gives a list that fills with the number of objects that each collection looks at."""

    def note(phase, info):
        if phase == "start":
            sizes.append(sum(len(gc.get_objects(generation)) for generation in range(info["generation"] + 1)))

    sizes = []
    gc.callbacks.append(note)
    try:
        yield sizes
    finally:
        gc.callbacks.remove(note)


def dropped_once_old(nodes, generation=0):
    references = [weakref.ref(node) for node in nodes]
    gc.collect(generation)
    nodes.clear()
    return references


@pytest.mark.parametrize("generation", [0, 2])
def test_old_cycles_are_freed_a_batch_at_a_time_and_all_that_is_in_use_stays(generation):
    in_use = [ring(20) for _ in range(1000)]
    garbage = dropped_once_old([ring(20) for _ in range(1000)], generation)
    with sizes_of_collections() as sizes:
        list(collect_in_steps([in_use]))
    assert not any(each() for each in garbage)
    assert all(len(node.others) == 1 for node in in_use)
    assert max(sizes) < 1.5 * (BATCH_OBJECTS + YOUNG_OBJECTS)


def test_a_cycle_is_freed_together_with_the_distant_garbage_that_refers_to_it():
    nodes = [ring(20) for _ in range(1000)]
    for node, other in zip(nodes[:500], nodes[500:], strict=True):
        node.others.append(other)
    del node, other
    garbage = dropped_once_old(nodes)
    list(collect_in_steps([]))
    assert not any(each() for each in garbage)


def test_what_the_roots_do_not_lead_to_or_what_moves_meanwhile_is_not_freed():
    unknown, here, there = ring(50), [ring(5) for _ in range(500)], []
    references = [weakref.ref(node) for node in (unknown, *here)]
    gc.collect(0)
    for _ in collect_in_steps([here, there]):
        there.append(here.pop()) if here else here.append(there.pop())
    assert all(len(each().others) == 1 for each in references)


@pytest.mark.slow
def test_a_large_heap_that_keeps_making_old_garbage_stays_bounded_with_no_long_collection(monkeypatch):
    async def run():
        garbage, most = weakref.WeakSet(), 0
        with collecting_by_growth():
            in_use.extend(ring(20) for _ in range(3000))
            gc.collect(0)
            with sizes_of_collections() as sizes:
                for _ in range(300):
                    garbage.update(nodes := [ring(20) for _ in range(50)])
                    dropped_once_old(nodes)
                    most = max(most, len(garbage))
                    for _ in range(200):
                        await asyncio.sleep(0)
        return most / len(in_use), max(sizes)

    monkeypatch.setattr(collector, "WORK_S", -1)  # So each turn of the loop takes one step.
    monkeypatch.setattr(collector, "REST_S", 0)
    monkeypatch.setattr(collector, "RECOVERY_S", 0)
    monkeypatch.setattr(collector, "GROWTH", 1)  # The test runner's own heap may be of any size.
    monkeypatch.setattr(collector, "collect_in_steps", lambda _: collect_in_steps([in_use]))  # likewise
    usual, in_use = gc.get_threshold(), []
    most_garbage, largest_collection = asyncio.run(run())
    assert most_garbage < 2.5, "as a multiple of what is in use; it makes five times that"
    assert largest_collection < 2 * (BATCH_OBJECTS + YOUNG_OBJECTS), "120,000 objects are in use"
    assert gc.get_threshold() == usual


def test_a_relay_that_starts_afresh_has_its_old_state_collected_before_any_stream_runs_again():
    def collect():
        gc.collect()
        seen.append((old_roles(), relay.session("s").grant.kbps))

    simulation, seen = Simulation(mesh(["ab"], start(1, "ab"), Pause(10, "a"), Resume(15, "a"))), []
    simulation.run_until(9)
    relay = simulation.relay("a")
    old_roles, relay.on_fresh_start = weakref.ref(relay._roles), collect
    simulation.finish()
    assert seen == [(None, 0)]
    assert simulation.grant("s").kbps
