import pytest

from airfare.radio.linux.arrival.feedback import Feedback


def ceased_at(protocol, sent, answered):
    """Takes the seconds in which each happens, and returns those in which the answers count as having ceased."""
    feedback, found = Feedback(protocol), []
    for now in range(100):
        feedback.note(now, 20 * (now in sent), now in answered)
        found += [now] * (now >= feedback.ceased_at)
    return found


def test_tcp_has_ceased_after_five_seconds_of_retransmissions_until_it_is_acknowledged():
    assert ceased_at("tcp", sent=[0, 10, 11, 13, 16, 22, 35, 61], answered=[0, 61]) == list(range(18, 61))


@pytest.mark.parametrize(("gap_s", "first"), [(1, 31), (5, 38)])
def test_udp_has_ceased_after_eight_seconds_and_three_missed_reports(gap_s, first):
    assert ceased_at("udp", sent=range(100), answered=[*range(0, 21, gap_s), *range(50, 100)]) == list(range(first, 50))


def test_a_stream_that_has_been_idle_for_long_expects_no_more_answers():
    assert ceased_at("udp", sent=[*range(30), *range(70, 100)], answered=range(10)) == list(range(20, 59))


@pytest.mark.parametrize(
    ("protocol", "sent", "answered"),
    [
        ("udp", range(100), []),
        ("udp", range(100), range(2)),
        ("udp", range(100), [0, 5, 10, 25, 30, *range(35, 100, 5)]),
        ("udp", [*range(22), 40, 41, 60], range(20)),
        ("tcp", range(100), []),
        ("tcp", [0, 20, 40], [1, 21, 41]),
    ],
    ids=["no reports", "a handshake", "two lost reports", "short bursts", "another way back", "segments"],
)
def test_a_viewer_that_may_be_receiving_has_not_ceased_to_answer(protocol, sent, answered):
    assert not ceased_at(protocol, sent, answered)
