"""What the map concludes from the answers that it gets, and from those that it does not."""

import tracemalloc

import pytest
from msgspec.structs import replace

from airfare.model.stream import State
from airfare.model.summary import HEARD_S, NOT_SURVEYED, Contact, LinkSummary, Plain, StreamSummary, Summary
from airfare_map import memory
from airfare_map.directory import FORGET_S, Directory, Failure, Health
from airfare_map.positions import Positions
from airfare_map.view import DOUBTED, NO_API, view

NEWS = StreamSummary("news", "10.0.3.2", State.ACTIVE, 2000, 3, 5, ("a", "b", "c"))
NEIGHBOURS = {"a": "b", "b": "ac", "c": "bd", "d": "c"}
NO_ANSWER = Failure("It did not answer.")


def summary(name, silent="", contact=Contact.HEARD, **more):
    links = [
        LinkSummary(to, f"{to}:7400", Contact.SILENT if to in silent else contact, 36, 20_000)
        for to in NEIGHBOURS[name]
    ]
    return Summary(name, "1.0.0", links=tuple(links), **more)


def answer(directory, now, summary):
    relay = directory.relays[summary.name]
    directory.asking(now, relay)
    directory.answered(now, relay, summary, 300)


def chain():
    directory = Directory(["http://seed:7400"])
    directory.answered(1, directory.relays["http://seed:7400"], summary("a"), 300)
    for each in summary("a", streams=(NEWS,)), *map(summary, "bcd"):
        answer(directory, 1, each)
    return directory


def fail(directory, name, times=1, failure=NO_ANSWER):
    for _ in range(times):
        directory.failed(2, directory.relays[name], failure)


def healths(directory):
    return [directory.health(relay) for relay in directory.relays.values()]


def test_one_address_leads_to_every_relay_and_stays_the_way_to_its_own():
    directory = chain()
    assert list(directory.relays) == list("abcd")
    assert directory.relays["a"].urls[0] == "http://seed:7400"
    fail(directory, "a")
    assert directory.relays["a"].urls[0] == "http://a:7400"


def test_a_given_address_that_is_down_is_not_counted_again_once_a_neighbour_has_named_its_relay():
    directory = Directory(["http://d:7400", "http://c:7400"])
    fail(directory, "http://d:7400")
    directory.answered(3, directory.relays["http://c:7400"], summary("c"), 300)
    assert sorted(directory.relays) == list("bcd")


def test_the_given_address_is_still_tried_after_the_whole_mesh_has_been_gone_for_a_week():
    directory = chain()
    directory.forget(FORGET_S + 2)
    assert [relay.urls[0] for relay in directory.due(FORGET_S + 2)] == ["http://seed:7400"]


def test_a_relay_that_fails_twice_is_unknown_until_a_neighbour_says_whether_it_has_heard_it_since():
    directory = chain()
    fail(directory, "d")
    assert healths(directory)[-1] is Health.UP
    fail(directory, "d")
    assert healths(directory)[-1] is Health.UNKNOWN
    answer(directory, 2 + HEARD_S, summary("c"))
    assert healths(directory)[-1] is Health.UNREADABLE
    answer(directory, 20, summary("c", silent="d"))
    assert healths(directory)[-1] is Health.DOWN
    answer(directory, 30, summary("d", trouble="the disk refuses writes"))
    assert healths(directory)[-1] is Health.UNHEALTHY


def test_a_neighbour_that_only_assumes_that_an_idle_relay_runs_does_not_vouch_for_it():
    directory = chain()
    fail(directory, "d", 2)
    answer(directory, 60, summary("c", contact=Contact.ASSUMED))
    assert healths(directory)[-1] is Health.DOWN


def test_relays_beyond_a_break_do_not_vouch_for_each_other():
    directory = chain()
    answer(directory, 2, summary("b", silent="c"))
    for name in "cd":
        fail(directory, name, 2)
    assert healths(directory) == [Health.UP, Health.UP, Health.DOWN, Health.UNKNOWN]
    links = view(3, directory, Positions()).links
    assert [(link.broken, link.unknown) for link in links] == [(False, False), (True, False), (False, True)]


def test_a_relay_behind_one_that_cannot_be_read_is_not_called_down_nor_its_link_broken():
    directory = chain()
    for name in "cd":
        fail(directory, name, 2)
    answer(directory, 60, summary("b"))
    assert healths(directory) == [Health.UP, Health.UP, Health.UNREADABLE, Health.UNKNOWN]
    links = view(60, directory, Positions()).links
    assert not any(link.broken for link in links)
    assert [(link.capacity_kbps, link.only_from) for link in links] == [(20_000, None), (20_000, "b"), (None, None)]


def test_a_map_that_has_lost_its_own_connection_calls_nothing_down_or_broken():
    directory = chain()
    for name in "abcd":
        fail(directory, name, 2)
    assert set(healths(directory)) == {Health.UNKNOWN}
    assert all(link.unknown and not link.broken for link in view(3, directory, Positions()).links)


def test_a_relay_that_a_neighbour_has_lost_is_not_shown_as_up_until_it_answers():
    directory, lost = chain(), summary("c", silent="d")
    answer(directory, 2, lost)
    shown = view(2, directory, Positions()).relays[-1]
    assert (shown.health, shown.reason) == (Health.UNKNOWN, DOUBTED)
    assert directory.due(2)[0].name == "d"
    answer(directory, 3, summary("d"))
    answer(directory, 4, lost)
    assert healths(directory)[-1] is Health.UP


def test_a_relay_that_its_neighbour_no_longer_lists_is_down_whatever_those_beyond_it_last_said():
    directory = chain()
    answer(directory, 2, replace(summary("b"), links=summary("b").links[:1]))
    for name in "cd":
        fail(directory, name, 2)
    assert healths(directory)[2:] == [Health.DOWN, Health.UNKNOWN]


def test_a_tail_of_which_only_the_limit_is_known_is_not_called_idle():
    directory, tail = chain(), LinkSummary("n1", None, Contact.ASSUMED, NOT_SURVEYED, 7600, plain=Plain.TAIL)
    answer(directory, 2, replace(summary("d"), links=(*summary("d").links, tail)))
    link = view(2, directory, Positions()).links[-1]
    assert (link.capacity_kbps, link.unknown, link.only_from) == (7600, True, None)


def test_a_relay_that_refuses_the_token_or_has_no_open_api_is_not_called_down():
    directory = Directory(["http://a:7400", "http://z:7400"])
    closed = replace(summary("a"), links=(LinkSummary("b", None, Contact.HEARD, 36, 20_000),))
    directory.answered(1, directory.relays["http://a:7400"], closed, 300)
    fail(directory, "http://z:7400", 2, Failure("It refuses the token.", running=True))
    shown = {relay.id: (relay.health, relay.reason) for relay in view(2, directory, Positions()).relays}
    assert shown["b"] == (Health.UNREADABLE, NO_API)
    assert shown["http://z:7400"] == (Health.UNREADABLE, "It refuses the token.")


def test_busy_relays_are_asked_first_unless_a_neighbour_says_that_one_has_gone_silent():
    directory = chain()
    assert [relay.name for relay in directory.due(10)] == list("abcd")
    answer(directory, 10, summary("c", silent="d"))
    assert [relay.name for relay in directory.due(10)] == list("dab")


def test_the_streams_of_a_relay_that_cannot_be_read_are_unknown_and_count_for_nothing():
    directory = chain()
    assert view(2, directory, Positions()).granted_kbps == 2000
    fail(directory, "a", 2)
    mesh = view(3, directory, Positions())
    assert ([stream.state for stream in mesh.streams], mesh.granted_kbps) == (["unknown"], 0)


def test_the_streams_that_a_restarted_relay_has_yet_to_recover_are_unknown():
    directory, shown = chain(), []
    for more in {"incomplete": True}, {"incomplete": True}, {"incomplete": True, "streams": (NEWS,)}, {}:
        answer(directory, 2, summary("a", **more))
        shown.append([stream.state for stream in view(3, directory, Positions()).streams])
    assert shown == [["unknown"], ["unknown"], ["active"], []]


def test_a_streams_history_of_bitrates_outlasts_its_relays_restart():
    directory = chain()
    answer(directory, 2, summary("a", incomplete=True))
    answer(directory, 3, summary("a", streams=(replace(NEWS, kbps=500),)))
    assert list(directory.relays["a"].bitrates["news"]) == [(1, 2000), (3, 500)]


def test_an_address_that_has_passed_to_another_relay_does_not_keep_the_first_one_up():
    directory = chain()
    answer(directory, 2, summary("c", silent="d"))
    directory.answered(2, directory.relays["d"], Summary("e", "1.0.0"), 300)
    assert healths(directory)[-2:] == [Health.DOWN, Health.UP]


def test_a_restarted_map_remembers_a_dead_relay_until_a_week_has_passed(tmp_path):
    memory.save(chain(), tmp_path / "relays.json")
    assert "news" not in (tmp_path / "relays.json").read_text()
    directory = Directory([])
    memory.load(directory, tmp_path / "relays.json")
    assert set(healths(directory)) == {Health.NEW}
    for now in 2, FORGET_S + 2:
        for each in summary("a"), summary("b"), replace(summary("c"), links=summary("c").links[:1]):
            answer(directory, now, each)
        fail(directory, "d")
        assert healths(directory) == [Health.UP] * 3 + [Health.DOWN]
        directory.forget(now)
    assert list(directory.relays) == list("abc")


def test_a_dead_relay_that_could_never_be_read_is_remembered_for_a_week_too(tmp_path):
    directory = Directory(["http://a:7400"])
    directory.answered(1, directory.relays["http://a:7400"], summary("a"), 300)
    answer(directory, 2, Summary("a", "1.0.0"))
    directory.forget(60)
    memory.save(directory, tmp_path / "relays.json")
    memory.load(directory := Directory([]), tmp_path / "relays.json")
    answer(directory, FORGET_S, Summary("a", "1.0.0"))
    directory.forget(FORGET_S)
    fail(directory, "b")
    assert healths(directory) == [Health.UP, Health.DOWN]
    directory.forget(FORGET_S + 2)
    assert list(directory.relays) == ["a"]


def test_a_damaged_state_file_is_passed_over(tmp_path):
    (tmp_path / "relays.json").write_text('[{"urls": ')
    memory.load(directory := Directory([]), tmp_path / "relays.json")
    assert not directory.relays


def lie(number, kind):
    """Each takes about 1 MB of the map's memory."""
    name, text = f"false{number}", f"{number}:" + "x" * 1_000_000
    return {
        "trouble": lambda: Summary(name, "1", trouble=text),
        "streams": lambda: Summary(name, "1", streams=tuple(replace(NEWS, name=f"s{n}") for n in range(1000))),
        "path": lambda: Summary(name, "1", streams=(replace(NEWS, path=tuple(map(str, range(18_000)))),)),
        "addresses": lambda: Summary("d", "1", links=(LinkSummary(name, text, Contact.HEARD, 1, 1),)),
    }[kind]()


@pytest.mark.parametrize("kind", ["trouble", "streams", "path", "addresses"])
def test_a_relay_that_answers_under_ever_new_names_neither_fills_the_memory_nor_displaces_others(kind, monkeypatch):
    monkeypatch.setattr("airfare_map.directory.MAX_KEPT_BYTES", 5_000_000, raising=False)
    directory = chain()
    tracemalloc.start()
    try:
        for number in range(30):
            directory.answered(2, directory.relays["d"], lie(number, kind), 300)
        kept_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert kept_bytes < 5_000_000
    assert healths(directory)[:3] == [Health.UP] * 3
    assert view(2, directory, Positions()).streams[0].name == "news"


def test_a_busy_gateway_loses_old_bitrates_and_not_its_summary_when_memory_is_short(monkeypatch):
    monkeypatch.setattr("airfare_map.directory.MAX_KEPT_BYTES", 30_000, raising=False)
    directory = chain()
    for kbps in range(900):
        answer(directory, 2 + kbps, summary("a", streams=(replace(NEWS, kbps=kbps),)))
        assert healths(directory) == [Health.UP] * 4
    changes = directory.relays["a"].bitrates["news"]
    assert 50 < len(changes) < 300
    assert changes[-1] == (901, 899)


def test_a_relay_that_names_10_000_false_neighbours_hides_no_real_one():
    directory, seen = chain(), summary("a").links[0]
    answer(directory, 2, Summary("d", "1", links=tuple(replace(seen, to=f"false{n}") for n in range(10_000))))
    answer(directory, 3, Summary("a", "1", links=(seen, replace(seen, to="new"))))
    assert "new" in directory.relays


def test_a_relay_that_answers_at_many_addresses_does_not_displace_a_busy_gateway(monkeypatch):
    monkeypatch.setattr("airfare_map.directory.MAX_KEPT_BYTES", 1_000_000)
    directory, seen = chain(), summary("a").links[0]
    answer(directory, 2, summary("a", streams=tuple(replace(NEWS, name=f"s{n}") for n in range(100))))
    links = tuple(replace(seen, to=f"false{n}", api=f"[fd66::{n}]:7400") for n in range(20))
    answer(directory, 2, Summary("d", "1", links=links))
    for link in links:
        answer(directory, 3, Summary(link.to, "1", trouble="x" * 20_000))
    assert directory.health(directory.relays["a"]) is Health.UP


def test_relays_that_a_liar_named_first_are_shown_once_an_honest_neighbour_has_named_them(monkeypatch):
    monkeypatch.setattr("airfare_map.directory.MAX_KEPT_BYTES", 1_000_000)
    directory, seen = chain(), summary("a").links[0]
    false = tuple(replace(seen, to=f"false{n}", api=f"[fd66::{n}]:7400") for n in range(20))
    gateway = replace(seen, to="gateway")
    for now in range(2, 5):
        answer(directory, now, Summary("d", "1", links=(gateway, *false)))
        answer(directory, now, Summary("a", "1", links=(seen, gateway)))
        answer(directory, now, Summary("gateway", "1", streams=tuple(replace(NEWS, name=f"s{n}") for n in range(100))))
        for link in false:
            answer(directory, now, Summary(link.to, "1", trouble="x" * 20_000))
    assert directory.relays["gateway"].summary is not None
    assert directory.relays["gateway"].failure is None


def test_false_neighbours_that_name_more_false_neighbours_stay_within_the_limit_and_hide_nobody(monkeypatch):
    monkeypatch.setattr("airfare_map.directory.MAX_RELAYS", 100)
    directory, seen, liar = chain(), summary("a").links[0], "d"
    for generation in range(5):
        answer(directory, 2, Summary(liar, "1", links=tuple(replace(seen, to=f"{generation}-{n}") for n in range(80))))
        answer(directory, 3, Summary("b", "1", links=(*summary("b").links, replace(seen, to=f"new{generation}"))))
        assert len(directory.relays) <= 100
        assert {*"abcd", f"new{generation}"} <= directory.relays.keys()
        liar = next((name for name in directory.relays if name.startswith(f"{generation}-")), liar)


def test_a_liars_inventions_still_count_against_it_after_the_map_has_restarted(monkeypatch, tmp_path):
    monkeypatch.setattr("airfare_map.directory.MAX_RELAYS", 50)
    directory, seen = chain(), summary("a").links[0]
    links = tuple(replace(seen, to=f"false{n}", api=f"[fd66::{n}]:7400") for n in range(46))
    answer(directory, 2, Summary("d", "1", links=links))
    for link in links:
        answer(directory, 3, Summary(link.to, "1"))
    memory.save(directory, tmp_path / "known")
    memory.load(restarted := Directory([]), tmp_path / "known")
    answer(restarted, 4, Summary("a", "1", links=(seen, *(replace(seen, to=f"new{n}") for n in range(5)))))
    assert {f"new{n}" for n in range(5)} <= restarted.relays.keys()


def test_a_link_is_not_called_idle_if_one_of_its_ends_cannot_be_read():
    fail(directory := chain(), "d", times=2, failure=Failure("It refuses the token.", running=True))
    assert [link.unknown for link in view(3, directory, Positions(None)).links] == [False, False, True]
