from airfare_lab.livemap.viewers import without_viewers
from airfare_lab.record import End, Listing
from airfare_lab.scenario import Start
from tests.lab.simulator.probe import chain


def test_playing_the_video_does_not_spoil_the_demos_audit():
    lines = [Listing(30, "a", {"s1": 500, "video-1": None}), End(30)]
    scenario = chain(Start(1, "s1", "a", "c", "news"))
    assert list(without_viewers(lines, scenario)) == [Listing(30, "a", {"s1": 500}), End(30)]
