"""The two answers that may be late are held to bounds of their own."""

import pytest

from airfare_lab.scenario import Pause, Resume
from tests.lab.audit.story import Story


@pytest.mark.parametrize(
    ("other_path", "paused_at", "wait", "late"),
    [
        pytest.param("fedcb", 1.2, 19.9, False, id="within 20 s"),
        pytest.param("fedcb", 1.2, 20.1, True, id="after 20 s"),
        pytest.param("fedcb", 1.9, 10.1, True, id="the other start had been answered"),
        pytest.param("fedcb", 0.5, 10.1, True, id="the other start never had a path"),
        pytest.param("fed", 1.2, 10.1, True, id="the other start is in other groups"),
    ],
)
def test_a_start_may_be_late_behind_one_that_lost_its_path(story, other_path, paused_at, wait, late):
    story.start(1, "other", other_path, result="refused")
    story.fault(Pause(paused_at, "f"))
    story.start(2, "s", "abc", wait=wait)
    assert ("answer" in story.broken()) == late


@pytest.mark.parametrize(
    ("linked_at", "disk", "answered_at", "late"),
    [
        pytest.param(20, "empty", 634.9, False, id="within 615 s of its first neighbour"),
        pytest.param(20, "empty", 635.1, True, id="later"),
        pytest.param(9.5, "empty", 624.9, False, id="within 615 s of its restart, beside a stranger"),
        pytest.param(9.5, "empty", 625.1, True, id="later, beside a stranger"),
        pytest.param(2, "empty", 40.1, True, id="a neighbour has met it"),
        pytest.param(20, "kept", 40.1, True, id="it kept its disk"),
    ],
)
def test_a_relay_that_has_lost_its_disk_may_be_late_if_nobody_remembers_it(linked_at, disk, answered_at, late):
    story = Story(duration_s=640)
    story.link("ab", (linked_at, 10), mbps=0)
    story.bounce("a", crash=9, restart=10, disk=disk)
    story.start(30, "s", "ab", wait=answered_at - 30)
    assert ("answer" in story.broken()) == late


def test_a_pause_makes_such_a_relay_begin_its_wait_again():
    story = Story(duration_s=700)
    story.link("ab", (20, 10), mbps=0)
    story.bounce("a", crash=9, restart=10, disk="empty")
    story.fault(Pause(50, "a"))
    story.fault(Resume(60, "a"))
    story.start(30, "s", "ab", wait=644)
    assert "answer" not in story.broken()
