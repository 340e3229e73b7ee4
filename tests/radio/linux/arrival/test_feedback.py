import pytest

from airfare.radio.linux.arrival.counters import Count
from airfare.radio.linux.arrival.feedback import Feedback, Progress


def ceased_at(sent, answered, packets=20, **options):
    """Takes the seconds in which each happens, and returns those in which the answers count as having ceased."""
    feedback, found = Feedback(), []
    for now in range(100):
        feedback.note(now, packets * (now in sent), Count(now in answered), **options)
        found += [now] * (now >= feedback.ceased_at)
    return found


def stuck_at(fresh=(), repeated=(), answered=()):
    """The same for TCP."""
    progress, found = Progress(), []
    for now in range(100):
        progress.note(now, 60_000 * (now in fresh) + 1500 * (now in repeated), now in repeated, now in answered)
        found += [now] * (now >= progress.ceased_at)
    return found


@pytest.mark.parametrize("end", [{"answered": [0, 61], "fresh": [0]}, {"fresh": [0, 61]}], ids=["seen", "unseen"])
def test_tcp_has_ceased_after_five_seconds_of_retransmissions_until_it_is_acknowledged(end):
    assert stuck_at(repeated=[11, 13, 16, 22, 35, 61][: 5 + ("answered" in end)], **end) == list(range(18, 61))


def test_a_viewers_other_packets_do_not_hide_that_tcp_is_stuck():
    assert stuck_at(repeated=[11, 13, 16, 22], answered=[19, 20, 25]) == list(range(18, 52))


@pytest.mark.parametrize(
    "facts",
    [
        {"fresh": range(100)},
        {"fresh": [0, 20, 40], "answered": [1, 21, 41]},
        {"fresh": range(0, 100, 4), "repeated": [11, 13, 17, 22]},
        {"repeated": [11, 13, 16, 22], "answered": [11, 13, 16, 22]},
    ],
    ids=["another way back", "segments", "one connection of several", "a full buffer"],
)
def test_tcp_that_may_be_arriving_has_not_ceased(facts):
    assert not stuck_at(**facts)


@pytest.mark.parametrize(("packets", "has_ceased"), [(2, True), (20, False)], ids=["probes", "it flows on"])
def test_far_from_its_sender_udp_has_ceased_only_if_it_has_also_slowed_down(packets, has_ceased):
    assert bool(ceased_at(range(100), range(20), packets, sees_all_answers=False)) is has_ceased


@pytest.mark.parametrize(
    ("answers", "are_acknowledgements"),
    [(Count(5, 300), True), (Count(1, 60), False), (Count(20, 24_000), False)],
    ids=["QUIC", "a report", "the other half of a call"],
)
def test_only_frequent_small_answers_acknowledge_udp(answers, are_acknowledgements):
    (feedback := Feedback()).note(1, 20, answers)
    assert (feedback.acknowledged_at == 1) is are_acknowledgements


@pytest.mark.parametrize(("gap_s", "first"), [(1, 31), (5, 38)])
def test_udp_has_ceased_after_eight_seconds_and_three_missed_reports(gap_s, first):
    assert ceased_at(sent=range(100), answered=[*range(0, 21, gap_s), *range(50, 100)]) == list(range(first, 50))


def test_a_stream_that_has_been_idle_for_long_expects_no_more_answers():
    assert ceased_at(sent=[*range(30), *range(70, 100)], answered=range(10)) == list(range(20, 59))


@pytest.mark.parametrize(
    ("sent", "answered"),
    [
        (range(100), []),
        (range(100), range(2)),
        (range(100), [0, 5, 10, 25, 30, *range(35, 100, 5)]),
        ([*range(22), 40, 41, 60], range(20)),
    ],
    ids=["no reports", "a handshake", "two lost reports", "short bursts"],
)
def test_a_viewer_that_may_be_receiving_has_not_ceased_to_answer(sent, answered):
    assert not ceased_at(sent, answered)
