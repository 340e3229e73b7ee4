import pytest

from airfare.radio.linux.arrival.replies import Replies


def cut_off_at(sent=range(60), replied=(), silent=(), absent=()):
    """Takes the seconds in which each holds, and returns those in which the viewer counts as cut off."""
    replies, found = Replies(), []
    for now in range(60):
        facts = {"was_sent_to": sent, "has_replied": replied, "is_silent": silent, "is_absent": absent}
        replies.note(now, **{name: now in seconds for name, seconds in facts.items()})
        found += [now] * replies.is_cut_off
    return found


@pytest.mark.parametrize("gap_s", [1, 5])
def test_a_viewer_whose_packets_and_echoes_end_together_is_cut_off_until_it_answers(gap_s):
    assert cut_off_at(sent=range(30), replied=range(0, 21, gap_s), silent=range(23, 50)) == list(range(29, 50))


@pytest.mark.parametrize(
    "facts",
    [
        {"silent": range(5, 60)},
        {"silent": range(5, 60), "replied": range(2)},
        {"silent": range(40, 60), "replied": range(20)},
        {"silent": range(23, 60), "replied": range(0, 60, 7)},
        {"replied": range(20)},
        {"silent": range(23, 60), "replied": range(20), "sent": range(20), "absent": range(25, 60)},
    ],
    ids=["only pings end", "after a handshake", "long apart", "rare reports", "another way back", "asleep and idle"],
)
def test_a_viewer_that_may_be_receiving_is_not_cut_off(facts):
    assert not cut_off_at(**facts)


def test_a_viewer_that_its_router_cannot_find_is_cut_off_once_a_packet_is_sent_to_it():
    assert cut_off_at(sent=[20], absent=range(10, 30)) == list(range(20, 30))
