"""Streams to viewers behind routers that run no relay. Those have capital letters here."""

from random import Random

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.figures import link_figures
from airfare.model.stream import Cause, DeadEnd, Reply, Result, Show, Start, State, Stream, Why
from airfare.model.words import grant_words
from airfare.protocol.constants import OWED_S
from airfare.protocol.ports import Send
from airfare.protocol.relay import Relay
from airfare_lab import air
from airfare_lab.scenario import Cap, Control, Crash, Hearing, Pause, Restart, Resume, Stop, check
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, ask, kept_promises, link, mesh, rates, replies, start


def mixed(links, *events, **more):
    scenario = mesh(links, *events, **more)
    scenario = replace(scenario, relays=tuple(replace(site, plain=site.id.isupper()) for site in scenario.relays))
    check(scenario)
    return scenario


def states(lines, name="s"):
    seen = [line.state for line in rates(lines, name)]
    return [state for state, before in zip(seen, [None, *seen], strict=False) if state != before]


def test_a_stream_crosses_a_tail_and_its_grant_says_where_the_relays_end():
    simulation = Simulation(mixed(["ab", "bc", "cX"], start(0, "aX", ladder="news")))
    receivers = set()
    simulation.watch(lambda _, output: receivers.update(output.to if isinstance(output, Send) else ()))
    simulation.run_until(10)
    grant, last = simulation.grant("s"), simulation.relay("c")
    assert (grant.kbps, grant.path, grant.tail) == (4000, ("a", "b", "c"), "X")
    assert [(each.to, each.is_tail, each.reserved_kbps) for each in last.status().links] == [("X", True, 4000)]
    assert [each.next_hop for each in last.crossings()] == list(last.uses()) == ["X"]
    assert "X" not in receivers | last.status().neighbours.keys()


def test_a_start_over_a_tail_is_answered_no_later_than_over_a_link():
    def answered_at(to):
        steady = {"duration_s": 5, "control": Control(150)}
        return replies(kept_promises(mixed(["ab", link(("b", to))], start(0, ("a", to)), **steady))[1])[0].t

    assert answered_at("X") <= answered_at("x") + 0.05


@pytest.mark.parametrize("rival", ["aY", "ab", "cd", "cZ"])
def test_a_tail_shares_its_air_with_the_links_and_tails_in_earshot(rival):
    links = [link(ends, 0.9) for ends in ("ab", "aX", "aY", "cd", "cZ")]
    starts = start(0, "aX"), start(5, rival, "late")
    _, lines = kept_promises(mixed(links, *starts, hears=(Hearing("a", "c", 1),), duration_s=15))
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]


@pytest.mark.parametrize("home", "ac")
def test_a_fading_tail_is_cut_and_then_preempted_and_recovers(home):
    fading = link("cX", ((0, 20), (10, 3), (20, 0.7), (30, 20)), channel=2)
    starts = start(0, home + "X", ladder="news"), start(0, home + "X", "kept", "news", priority=1)
    simulation, lines = kept_promises(mixed(["ab", "bc", fading], *starts, duration_s=60))
    assert states(lines) == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]
    assert states(lines, "kept") == [State.ACTIVE]
    assert simulation.grant("s").kbps == simulation.grant("kept").kbps == 4000


def test_a_stream_stalls_while_its_tail_is_down():
    simulation = Simulation(mixed(["ab", link("bX", ((0, 20), (10, 0), (20, 20)))], start(0, "aX")))
    simulation.run_until(13)
    cause = simulation.grant("s").cause
    assert (cause.why, cause.relay, cause.next_hop) == (Why.UNREACHABLE, "b", "X")
    assert states(kept_promises(simulation.scenario)[1]) == [State.ACTIVE, State.STALLED, State.ACTIVE]


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_restarted_last_relay_keeps_a_seat_on_its_tail(disk):
    events = start(0, "aX"), Crash(10, "c"), Restart(13, "c", disk), start(13.1, "cX", "late")
    simulation, lines = kept_promises(mixed(["ab", "bc", link("cX", 0.9, channel=2)], *events))
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]
    assert simulation.grant("s").state is State.ACTIVE


def test_a_stream_goes_all_the_way_once_its_viewers_router_has_a_relay():
    whole = mesh(["ab", "bX"], start(0, "aX"))
    simulation = Simulation(whole)
    for name, script in air.scripts(mixed(["ab", "bX"])).items():
        simulation.hosts[name].follow(script)
    simulation.run_until(10)
    assert simulation.grant("s").tail == "X"
    for name, script in air.scripts(whole).items():
        simulation.hosts[name].follow(script)
    simulation.run_until(20)
    grant = simulation.grant("s")
    assert (grant.state, grant.path, bool(grant.tail)) == (State.ACTIVE, ("a", "b", "X"), False)


REQUESTS = start(0, "aX", ladder="news"), start(0, "aY", "stopped"), Cap(5, "s", 1000), Stop(5, "stopped")


@pytest.mark.parametrize(
    "faults",
    [(), (Pause(10, "a"), Resume(15, "a")), (Crash(10, "a"), Restart(12, "a"), Crash(20, "a"), Restart(21, "a"))],
)
def test_a_gateway_alone_keeps_its_starts_caps_and_stops(faults):
    simulation, lines = kept_promises(mixed(["aX", "aY"], *REQUESTS, *faults, start(30, "aY", "late")))
    assert [reply.result for reply in replies(lines)] == [Result.OK] * 5
    listed = {each.stream.name: each.grant.kbps for each in simulation.relay("a").sessions()}
    assert listed == {"s": 1000, "stopped": 0, "late": 500}


def beside_a_first_neighbour(*faults):
    """The gateway is alone until 3 s. Returns the simulation at 10 s, and its disk from before."""
    simulation = Simulation(mixed(["aX", "aY", "ab"], *REQUESTS, *faults))
    for name, script in air.scripts(mixed(["aX", "aY", "bZ"])).items():
        if name.islower():
            simulation.hosts[name].follow(script)
    simulation.run_until(3)
    assert simulation.grant("s").state is State.ACTIVE
    backup = simulation.back_up("a")
    for name, script in air.scripts(simulation.scenario).items():
        simulation.hosts[name].follow(script)
    simulation.run_until(9.9)
    assert simulation.relay("a").status().replicas == ("b",)
    simulation.run_until(10.5)
    return simulation, backup


@pytest.mark.parametrize("disk", ["empty", "from when it was alone"])
def test_a_gateways_first_neighbour_keeps_its_streams_through_the_loss_of_its_disk(disk):
    simulation, backup = beside_a_first_neighbour(Crash(10, "a"), Restart(12, "a"))
    simulation.restore({"a": {}} if disk == "empty" else backup)
    lines = simulation.finish()
    assert {each.stream.name: each.grant.kbps for each in simulation.relay("a").sessions()} == {"s": 1000, "stopped": 0}
    assert max(line.kbps for line in rates(lines, "s") if line.t > 10) == 1000


def test_a_gateway_whose_only_neighbour_has_died_confirms_nothing_on_its_own_disk():
    simulation, _ = beside_a_first_neighbour(Crash(10, "b"), Crash(11, "a"), Restart(12, "a"), start(20, "aX", "late"))
    simulation.hide("a", "b")
    assert not [reply for reply in replies(simulation.finish()) if reply.t > 10 and reply.result is Result.OK]


def test_a_gateway_that_trusts_its_disk_goes_on_alone_after_its_only_neighbour():
    simulation, _ = beside_a_first_neighbour(Crash(10, "b"), Crash(11, "a"), Restart(12, "a"), start(20, "aX", "late"))
    simulation.hide("a", "b")
    simulation.trust_disk("a")
    simulation.add(Crash(25, "a"), Restart(26, "a"))
    simulation.finish()
    assert (simulation.grant("s").kbps, simulation.grant("late").kbps) == (1000, 500)


@pytest.mark.parametrize(
    ("links", "events", "words"),
    [
        (["aX", "bX"], [], "exactly one link"),
        (["aX"], [start(0, "Xa")], "cannot start"),
        (["aX"], [Crash(1, "X")], "can fail only"),
    ],
)
def test_a_scenario_that_misuses_a_plain_router_is_rejected(links, events, words):
    with pytest.raises(ValueError, match=words):
        mixed(links, *events)


def with_radio(change):
    """Returns a kind of relay whose radio reports `change(relay, far end, link)` in place of each link."""

    class Changed(Relay):
        def survey(self, now, survey):
            links = {name: change(self.name, name, each) for name, each in survey.links.items()}
            hears = frozenset((name, links[name].channel) for name, _ in survey.hears)
            super().survey(now, replace(survey, links=links, hears=hears))

    return Changed


def limited(_, name, each):
    """Puts the links on channels above 1 behind a first hop of 100 Mbps on channel 1. At 50 Mbps they have no limit."""
    if each.channel == 1:
        return each
    limit_kbps = None if each.kbps == 50_000 else each.kbps
    return replace(each, channel=1, kbps=100_000, limit_kbps=limit_kbps, is_gap=not each.is_tail)


@pytest.mark.parametrize("far_ends", ["XY", "xy"])
@pytest.mark.parametrize("first_mbps", [10, 50])
def test_a_limit_that_falls_beyond_one_first_hop_takes_nothing_from_another_on_the_same_radio(far_ends, first_mbps):
    fading, other = far_ends
    mbps = (0, first_mbps), (15, 1.5), (30, first_mbps)
    links = ["ab", "ac", "ad", "ae", link("b" + fading, mbps, channel=2), link("b" + other, 4.5, channel=3)]
    starts = start(0, "a" + fading, ladder="news"), start(0, "a" + other, "other", "news")
    _, lines = kept_promises(mixed(links, *starts, duration_s=60), make_relay=with_radio(limited))
    assert [each.kbps for each in rates(lines, "s") if each.t < 30][-1] == 1000
    assert rates(lines, "s")[-1].kbps == rates(lines, "other")[-1].kbps == 4000
    assert rates(lines, "other")[-1].t < 15


@pytest.mark.parametrize("far_end", ["X", "x"])
def test_a_full_tail_or_gap_shows_the_capacity_load_and_price_of_the_routers_after_its_first_hop(far_end):
    links = ["ab", "ac", "ad", "ae", link("b" + far_end, 1.2, channel=2)]
    scenario = mixed(links, start(0, "a" + far_end, ladder="news"), duration_s=60)
    simulation = Simulation(scenario, make_relay=with_radio(limited))
    simulation.run_until(40)
    guard = simulation.relay("b")
    figures = link_figures(guard.status())[far_end]
    assert (figures.capacity_kbps, figures.reserved_kbps) == (1200, 1000)
    assert figures.load == pytest.approx(1000 / 1200, abs=0.01) and figures.price > 0
    assert guard.uses()[far_end].load < 0.5, "The radio learns the first hop's capacity from this."


def test_a_start_is_refused_at_a_limit_although_the_first_hop_has_room():
    scenario = mixed([link("aX", 0.9, channel=2)], start(0, "aX"), start(5, "aX", "late"), duration_s=10)
    _, lines = kept_promises(scenario, make_relay=with_radio(limited))
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]


def test_a_grant_names_the_gaps_and_the_tail_of_its_path():
    scenario = mixed(["ab", link("bc", channel=2), "cd", "dX"], start(0, "aX"), duration_s=10)
    grant = kept_promises(scenario, make_relay=with_radio(limited))[0].grant("s")
    assert grant_words(grant).endswith("a > b > c > d, with no relay and no guarantee from b to c or beyond d (X)")


def test_a_start_waits_and_a_stream_runs_on_while_a_relay_looks_for_its_next_hop():
    def make_relay(name, *, next_hop, **more):
        def look_up(query):
            return DeadEnd.LOOKING if name == "b" and 10 <= simulation.now < 15 else next_hop(query)

        return Relay(name, next_hop=look_up, **more)

    new_routes = link("yz", ((0, 1), (10, 0), (15, 1)))
    scenario = mixed(["ab", "bX", new_routes], start(0, "aX"), start(10, "aX", "late"), reroute_s=0)
    simulation = Simulation(scenario, make_relay=make_relay)
    lines = simulation.finish()
    assert [reply.result for reply in replies(lines)] == [Result.OK] * 2
    assert 15 < replies(lines)[-1].t < 18
    assert states(lines) == [State.ACTIVE]


def village_with_faults(seed):
    """A tree of seven relays and five plain routers, whose links fade while relays crash or pause in turn."""
    rng, relays, plain = Random(seed), "abcdefg", "VWXYZ"

    def fading(ends):
        mbps = [(t, rng.choice([2, 4, 10, 30])) for t in (0, *sorted(rng.sample(range(5, 50), 2)))]
        return link(ends, tuple(mbps), channel=rng.choice([1, 1, 2]))

    links = [fading(rng.choice(relays[:n]) + name) for n, name in enumerate(relays + plain) if n]
    events = [start(rng.uniform(0, 50), rng.choice(relays) + rng.choice(plain), f"s{n}", "news") for n in range(10)]
    for t in 10, 25, 40:
        name, back_at = rng.choice(relays), t + rng.uniform(0.2, 8)
        events += rng.choice([(Crash(t, name), Restart(back_at, name)), (Pause(t, name), Resume(back_at, name))])
    return mixed(links, *events, duration_s=95, seed=seed)


@pytest.mark.parametrize("seed", range(4))
def test_a_village_with_tails_keeps_its_promises_through_fades_crashes_and_pauses(seed):
    kept_promises(village_with_faults(seed))


def test_a_gateway_alone_with_an_empty_disk_confirms_no_new_name_and_denies_no_old_one():
    simulation = Simulation(mixed(["aX"], Crash(5, "a"), Restart(6, "a", "empty")))
    simulation.run_until(6 + OWED_S)  # Until then it keeps its air for the streams that it may have forgotten.
    new = Start(Stream("new", "X", LADDERS["flat"], 0), new_name=True)
    assert ask(simulation, "a", new).result is Result.UNAVAILABLE
    assert ask(simulation, "a", Show("old")).result is Result.UNAVAILABLE
    assert simulation.relay("a").sessions() is None


def without_consent(name, saves_alone, **options):
    """The simulator's operators all accept one disk. This relay has the default."""
    return Relay(name, **options)


def test_a_gateway_alone_confirms_no_start_that_it_loses_with_its_disk():
    events = start(1, "aX"), Crash(20, "a"), Restart(21, "a", "empty")
    simulation = Simulation(mixed(["aX"], *events, duration_s=700), make_relay=without_consent)
    confirmed = [reply for reply in replies(simulation.finish()) if reply.result is Result.OK and reply.t < 20]
    assert not confirmed or simulation.grant("s").state is State.ACTIVE


def test_a_gateway_alone_that_may_not_use_one_disk_serves_its_old_streams_and_says_why_it_takes_no_change():
    def upgraded(name, saves_alone, trust_disk, **options):
        return Relay(name, saves_alone=trust_disk, trust_disk=trust_disk, **options)

    scenario = mixed(["aX"], start(1, "aX"), Crash(10, "a"), Restart(11, "a"), duration_s=60)
    simulation = Simulation(scenario, make_relay=upgraded)
    simulation.run_until(20)
    new = Start(Stream("new", "X", LADDERS["flat"], 0), new_name=True)
    for change in new, stream.Cap("s", 1000), stream.Stop("s"):
        assert ask(simulation, "a", change) == Reply(Result.UNAVAILABLE, cause=Cause(Why.ONE_DISK))
    assert simulation.relay("a").status().needs_a_second_disk
    assert ask(simulation, "a", Show("s")).grant.state is State.ACTIVE
    assert ask(simulation, "a", stream.Stop("s", Why.ABANDONED)).result is Result.OK


def under_one_tower(_, name, each):
    """The tails have 20 Mbps each, under a tower that carries what the scenario gives each of them."""
    return replace(each, channel=1, kbps=100_000, limit_kbps=20_000, shared_limits=((7, round(each.kbps)),))


def test_streams_to_two_sectors_are_admitted_and_cut_against_their_towers_limit():
    mbps = (0, 6), (15, 1.2)
    links = [link("a" + sector, mbps, channel=n) for n, sector in enumerate("XYZ", 2)]
    starts = start(0, "aX", ladder="news"), start(0, "aY", "other", "news")
    simulation = Simulation(mixed(links, *starts, duration_s=25), make_relay=with_radio(under_one_tower))

    def total_kbps(at):
        simulation.run_until(at)
        return sum(simulation.grant(name).kbps for name in ("s", "other"))

    assert 4000 <= total_kbps(14.9) <= 0.95 * 6000 and total_kbps(17) == 1000
    assert ask(simulation, "a", Start(Stream("late", "Z", LADDERS["news"], 0), new_name=True)).result is Result.REFUSED
