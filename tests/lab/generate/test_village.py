from airfare_lab.generate.village import Village
from airfare_lab.scenario import Start, Stop


def test_a_seed_gives_one_village():
    assert Village(3).scenario() == Village(3).scenario() != Village(4).scenario()


def test_every_link_has_what_the_wifi_air_needs():
    village = Village(5).scenario()
    pairs = {frozenset((signal.a, signal.b)) for signal in village.signals}
    assert all(link.mcs is not None and {link.a, link.b} in pairs for link in village.links)


def test_a_fade_takes_one_link_down_for_a_quarter_of_the_run_and_leaves_its_claim_alone():
    [link] = [link for link in Village(5, fade=True).scenario().links if link.fades]
    assert [(fade.t, fade.mcs) for fade in link.fades] == [(30, 3), (45, None)]
    assert link.mbps == ((0, 59.4),)


def test_with_churn_each_viewer_who_leaves_is_replaced():
    events = Village(5, churn=True).scenario().events
    starts, stops = (sum(isinstance(event, kind) for event in events) for kind in (Start, Stop))
    assert stops > 10
    assert starts - stops == 24
