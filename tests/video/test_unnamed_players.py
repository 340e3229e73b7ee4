"""Two stock players in one home watch one title, and neither gives its screen a name."""

import pytest

from airfare_video.viewers.playheads import Playheads
from tests.video.home import Home, fetch, in_a_loop, origin
from tests.video.titles import segment

LINK = "/manifest.mpd.track-auto-{}.m4s"


@pytest.mark.parametrize(
    ("numbers", "players"),
    [
        ((1, 2, 3, 4, 5, 6), 1),
        ((1, 2, 3, 4, 40, 41, 42, 43), 1),
        ((1, 2, 3, 4, 1, 2, 3, 4, 5), 1),
        ((1, 2, 3, 3, 3, 4, 4, 5, 6), 1),
        ((5, 6, 7, 1, 8, 2, 9, 3, 10), 2),
        ((1, 1, 2, 2, 3, 3, 4), 2),
    ],
    ids=["one", "a seek", "a rewind", "retries", "two", "two in step"],
)
def test_players_are_counted_by_their_runs_of_segments(numbers, players):
    playheads = Playheads()
    assert [playheads.count_with(number) for number in numbers][-1] == players


@pytest.mark.parametrize(("numbers", "rendition"), [((4, 5, 6, 7, 8), "high"), ((4, 1, 5, 2, 6, 3, 7, 4, 8), "middle")])
@in_a_loop
async def test_each_gets_the_rendition_that_its_part_of_the_grant_carries(title, numbers, rendition):
    async with origin(title, Home()) as player:
        assert [await fetch(player, LINK.format(number)) for number in numbers][-1] == segment(rendition, 8)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/two-unnamed-players-froze.md")
@in_a_loop
async def test_the_stream_can_carry_the_lowest_rendition_for_both(title):
    (title / "ladder.json").write_text("[[500, 40], [520, 75], [540, 90]]")
    async with origin(title, home := Home()) as player:
        for number in 4, 1, 5, 2, 6, 3, 7, 4, 8:
            await fetch(player, LINK.format(number))
        assert home.running()[-1]["ladder"][-1][0] >= 2 * 500
