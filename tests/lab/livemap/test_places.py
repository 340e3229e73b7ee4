from airfare_lab.livemap.places import Places
from airfare_lab.scenario import Start
from tests.lab.simulator.probe import chain

STARTS = Start(1, "s1", "a", "c", "news"), Start(1, "s2", "k", "c", "news"), Start(1, "s3", "k", "j", "news")


def test_video_comes_from_the_scenarios_senders_and_goes_no_further_than_a_route_can():
    places = Places(chain(*STARTS, relays="abcdefghijk"))
    assert (places.busiest_home, places.home_for("b"), places.home_for("i")) == ("k", "a", "k")
    assert places.reach("k")[0] == "h" and set(places.reach("k")) == set("cdefghij")
