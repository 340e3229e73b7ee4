"""Guards that cut without agreeing, each on its own view, cut enough between them."""

from random import Random
from typing import NamedTuple

import pytest

from airfare.protocol.constants import CUT_MARGIN, MAX_LOAD
from airfare.protocol.kernel.cuts import Lag, Layer, cuts, grace, is_last_in_time, margin, room_for_bases

KNOWN = Lag(known_layers=9, discount=0)


class Stream(NamedTuple):
    guard: int
    layers: list[Layer]
    lag: Lag


def random_group(rng):
    """Worths are often close, and equal only within a stream, as the competitors' tie-breaks see to."""
    streams = []
    for name in range(rng.randint(2, 5)):
        worths = sorted((rng.randrange(6) + name / 10 for _ in range(rng.randint(1, 3))), reverse=True)
        layers = [Layer(name, number, worth, rng.uniform(0.02, 0.25)) for number, worth in enumerate(worths, 2)]
        known_layers = rng.randint(1, len(layers)) if rng.random() < 0.15 else 9
        streams.append(Stream(rng.randrange(3), layers, Lag(known_layers, rng.randrange(3))))
    return streams


def view_of(guard, streams, rng):
    """Of another guard's stream, it may miss the newest layers, and may believe any worth within the lag or above."""
    view = []
    for stream in streams:
        error, top = rng.randint(-stream.lag.discount, 2), rng.randint(stream.lag.known_layers, 9)
        if stream.guard == guard:
            error, top = 0, 9
        view += [layer._replace(value=layer.value + error) for layer in stream.layers if layer.number <= top]
    rng.shuffle(view)
    return view


@pytest.mark.parametrize("later_guards", [False, True])
def test_any_views_within_the_lag_cut_enough(later_guards):
    """The exception is two guards that each keep a layer that the other has yet to hear of. They cut again then."""
    rng, overloaded = Random(1), 0
    for _ in range(3000):
        streams, base_load, kept = random_group(rng), rng.uniform(0.1, 0.9), {}
        for guard in range(3):
            view = view_of(guard, streams, rng)
            own = {name: stream.lag for name, stream in enumerate(streams) if stream.guard == guard}
            if later_guards:
                passing = [name for name in range(len(streams)) if name not in own and rng.random() < 0.5]
                own |= {name: streams[name].lag._replace(defers=True) for name in passing}
            for name, layers_left in cuts(view, base_load + sum(layer.airtime for layer in view), own).items():
                kept[name] = min(layers_left, kept.get(name, 9))

        layers = [layer for stream in streams for layer in stream.layers]
        left = [layer for layer in layers if layer.number <= kept.get(layer.stream, 9)]
        unheard_of = {
            streams[each.stream].guard for each in left if each.number > streams[each.stream].lag.known_layers
        }
        assert base_load + sum(layer.airtime for layer in left) <= MAX_LOAD or len(unheard_of) > 1
        overloaded += base_load + sum(layer.airtime for layer in layers) > MAX_LOAD
    assert overloaded > 2000


def test_the_least_worth_goes_first_and_no_more_goes_than_must():
    layers = [Layer("a", 2, 5, 0.1), Layer("a", 3, 1, 0.1), Layer("b", 2, 3, 0.1), Layer("b", 3, 2, 0.1)]
    own = {"a": KNOWN, "b": KNOWN}
    assert cuts(layers, MAX_LOAD, own) == {}
    assert cuts(layers, 1.0, own) == {"a": 2}
    assert cuts(layers, 1.2, own) == {"a": 2, "b": 1}
    assert cuts(layers, 1.2, {"b": KNOWN}) == {"b": 1}


def test_of_layers_of_equal_worth_the_highest_goes_first():
    ours = [Layer("a", 2, 1, 0.1), Layer("a", 3, 1, 0.1)]
    assert cuts(ours, 1.0, {"a": KNOWN}) == {"a": 2}
    assert cuts([ours[0], Layer("b", 3, 1, 0.1)], 1.0, {"a": KNOWN}) == {}


def test_a_guard_takes_its_own_layers_at_the_least_that_a_rival_could_believe():
    layers = [Layer("ours", 2, 5, 0.1), Layer("theirs", 2, 4, 0.1)]
    assert cuts(layers, 1.0, {"ours": Lag(known_layers=2, discount=0.5)}) == {}
    assert cuts(layers, 1.0, {"ours": Lag(known_layers=2, discount=1.5)}) == {"ours": 1}
    assert cuts(layers, 1.0, {"ours": Lag(known_layers=1, discount=0)}) == {"ours": 1}


def test_a_grace_leaves_time_for_every_hop():
    assert grace(0, 0, 0.18) == pytest.approx(1.5)
    assert grace(1, 1, 0.18) == pytest.approx(1.32)
    assert grace(2, 4, 0.18) == pytest.approx(0.67)
    assert grace(5, 5, 0.18) < 0


@pytest.mark.parametrize("home_hops", range(8))
@pytest.mark.parametrize("news_hops", range(4))
def test_a_grace_leaves_time_for_a_second_cut(home_hops, news_hops):
    first_cut_s = grace(home_hops, home_hops + news_hops, 0.18) + home_hops * 0.18
    assert first_cut_s + 0.1 + (news_hops + home_hops) * 0.18 + 0.15 <= 2 + 1e-9


def test_base_layers_need_less_room_while_reservations_may_pass_the_limit():
    assert room_for_bases([0.1, 0.2], MAX_LOAD) == pytest.approx(0.3)
    assert room_for_bases([0.1, 0.2], MAX_LOAD + 0.02) == pytest.approx(0.28)


def test_a_guard_that_defers_cuts_only_the_layers_that_the_first_guard_may_not_know_of():
    layers = [Layer("later", 3, 5, 0.02), Layer("later", 2, 5, 0.1), Layer("first", 2, 1, 0.1)]
    own = {"later": Lag(known_layers=2, discount=9, defers=True), "first": KNOWN}
    assert cuts(layers, 0.96, own) == {"later": 2}
    assert cuts(layers, 1.0, own) == cuts(layers, 2.0, own) == {"later": 2, "first": 1}


def test_each_further_cut_of_one_overload_leaves_more_room():
    assert [margin(earlier) / CUT_MARGIN for earlier in range(5)] == pytest.approx([0, 1, 3, 7, 7])


def test_a_later_cut_leaves_room_for_a_slide_to_go_on():
    assert [margin(earlier, slide=0.02) for earlier in range(4)] == pytest.approx([0, 0.06, 0.06, 0.07])


@pytest.mark.parametrize(("earlier_cuts", "most_hops"), [(0, 3), (1, 1)])
def test_a_cut_is_the_last_in_time_only_if_another_would_take_over_2_s(earlier_cuts, most_hops):
    """With no earlier cut, two on three hops take exactly 2 s."""
    assert not is_last_in_time(earlier_cuts, most_hops, 0.25)
    assert is_last_in_time(earlier_cuts, most_hops + 1, 0.25)
