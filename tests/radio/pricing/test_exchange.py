"""What relays tell each other of prices. `tests/gate/test_quotes.py` has the prices themselves."""

from ipaddress import ip_address
from types import SimpleNamespace

import msgspec
import pytest

from airfare.gate.prices import Curves
from airfare.gate.settings import CURVE
from airfare.model.quotes import Demand, Draw
from airfare.radio.frames import BadFrame
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.linux.pricing import Pricing
from airfare.radio.pricing.exchange import GATE, LASTS_S, Exchange, Port, Way
from airfare.radio.settings import InterfaceSettings

TICK_S = 0.1


def demands(count):
    return [Demand((ip_address("10.64.0.1") + n).packed, Draw(3000, 5000, 1), Draw(90, 1)) for n in range(count)]


def play(exchanges, hears, seconds, asked=()):
    """The first relay's gate asks at each tick. Returns the last quotes, and the letters with their times."""
    sent = []
    for now in (tick * TICK_S for tick in range(round(seconds / TICK_S))):
        quotes = next(iter(exchanges.values())).ask(now, asked)
        for name, exchange in exchanges.items():
            port = Port(1, dict.fromkeys(hears[name], 50_000), sent_kbps=1000)
            for letter in exchange.step(now, {"air": port}):
                sent.append((now, letter))
                for reader in [letter.to] if letter.to else hears[name]:
                    exchanges[reader].hear(now, Way("air", name), letter.note)
    return quotes, sent


def test_a_quote_has_the_airtime_of_every_hop_and_250_households_fit_in_whole_datagrams():
    routes = {"a": Way("air", "b"), "b": Way("air", "c"), "c": GATE}
    exchanges = {name: Exchange(name, lambda _, way=way: way) for name, way in routes.items()}
    quotes, sent = play(exchanges, {"a": "b", "b": "ac", "c": "b"}, 2, demands(250))
    assert {(each.is_whole, each.down.airtime, each.up.airtime) for each in quotes} == {(True, 2 / 50_000, 2 / 50_000)}
    assert max(len(msgspec.msgpack.encode(letter.note)) for _, letter in sent) < 1300


def test_a_path_that_leaves_the_relays_is_quoted_as_far_as_they_go():
    exchanges = {"a": Exchange("a", lambda _: Way("air", "b")), "b": Exchange("b", lambda _: None)}
    [quote], _ = play(exchanges, {"a": "b", "b": "a"}, 2, demands(1))
    assert (quote.is_whole, quote.down.airtime) == (False, 1 / 50_000)


def test_a_demand_in_a_routing_loop_dies_out_once_its_gate_stops_asking():
    routes = {"a": "b", "b": "c", "c": "a"}
    exchanges = {name: Exchange(name, lambda _, to=to: Way("air", to)) for name, to in routes.items()}
    exchanges["a"].ask(0, demands(1))
    _, sent = play(exchanges, {"a": "bc", "b": "ac", "c": "ab"}, 90)
    assert sent and not any(each.is_awake for each in exchanges.values())


def test_a_hub_with_100_busy_spokes_exchanges_under_300_notes_a_second():
    asked = demands(100)
    spokes = {each.address: f"spoke{n}" for n, each in enumerate(asked)}
    exchanges = {"hub": Exchange("hub", lambda to: Way("air", spokes[to]))}
    exchanges |= {name: Exchange(name, lambda _: GATE) for name in spokes.values()}
    hears = {"hub": list(spokes.values())} | {name: ["hub"] for name in spokes.values()}
    quotes, sent = play(exchanges, hears, 8, asked)
    assert all(each.is_whole for each in quotes) and sum(at >= 4 for at, _ in sent) / 4 < 300


def relay(name, other, key=bytes(16)):
    interface = Interface(name, InterfaceSettings("air", channel=1, mbps=20), [key], observe_only=False)
    interface.device, interface.holders = SimpleNamespace(index=1, is_tunnel=False), {bytes(4): other}
    kernel = SimpleNamespace(route=lambda _: KernelRoute(1, ip_address(bytes(4))))
    return Pricing(name, [interface], kernel), interface


def meet(interface, name, its_interface):
    instance = its_interface.neighbourhood.discovery.namesakes.instance
    interface.neighbourhood.neighbours = {name: SimpleNamespace(instance=instance, source=bytes(16))}


def test_a_note_that_is_replayed_or_signed_with_another_key_wakes_nobody():
    (a, at_a), (b, at_b), (stranger, at_stranger) = relay("a", "b"), relay("b", "a"), relay("b", "a", b"x" * 16)
    meet(at_a, "b", at_b), meet(at_b, "a", at_a), meet(at_stranger, "a", at_a)
    a.exchange.ask(0, demands(1))
    [(_, frame)] = a.step(0)
    b.hear(0, at_b, frame.payload)
    assert b.exchange.is_awake
    list(b.step(LASTS_S + 1))
    b.hear(LASTS_S + 1, at_b, frame.payload)
    assert not b.exchange.is_awake
    with pytest.raises(BadFrame):
        stranger.hear(0, at_stranger, frame.payload)


@pytest.mark.parametrize("channel", [1, None], ids=["radio", "wire"])
def test_a_relay_that_has_died_makes_neither_its_own_households_pay_nor_its_neighbours(channel):
    """Its probes go unanswered, so its link seems to have faded, and to have a long wait."""
    asked = demands(2)
    routes = {each.address: Way("air", roof) for each, roof in zip(asked, "bc", strict=True)}
    exchanges = {"a": Exchange("a", routes.get), "b": Exchange("b", lambda _: GATE), "c": Exchange("c", lambda _: GATE)}
    for now in (tick * TICK_S for tick in range(150)):
        is_dead = now > 10
        dead, living = exchanges["a"].ask(now, asked)
        tower = Port(channel, {"b": 2000 if is_dead else 50_000, "c": 50_000}, 6000, {}, {"b": 0.2 * is_dead})
        for name in "ac" if is_dead else "abc":
            for letter in exchanges[name].step(now, {"air": tower if name == "a" else Port(channel, {"a": 50_000})}):
                exchanges[letter.to or "a"].hear(now, Way("air", name), letter.note)
    assert not dead.is_whole and not dead.down.price and living.is_whole
    assert living.down.price < Curves(CURVE, 1, 0.05).download_price(3000)
