"""The steps of a read, one by one. `verify.read` explores them together."""

from airfare.protocol.kernel import read as kernel
from airfare.protocol.kernel.read import Answers, PollAnswer


def test_an_answer_counts_once_the_mirror_has_reached_its_head():
    answers = kernel.on_answer(kernel.on_answer(Answers(read=1), PollAnswer(2, 7)), PollAnswer(3, 9))
    assert kernel.on_mirror(answers, 6) == answers
    assert kernel.on_mirror(answers, 7) == Answers(2, (PollAnswer(3, 9),))
    assert kernel.on_mirror(answers, 9) == Answers(3)


def test_a_late_answer_takes_nothing_back():
    assert kernel.on_mirror(kernel.on_answer(Answers(read=5), PollAnswer(2, 0)), 0) == Answers(read=5)


def test_only_the_latest_answers_are_kept():
    answers = Answers()
    for poll in range(100):
        answers = kernel.on_answer(answers, PollAnswer(poll, 1))
    assert [answer.poll for answer in answers.pending] == list(range(100 - kernel.MAX_PENDING, 100))


def test_a_read_ends_only_when_every_neighbour_has_answered_its_poll_or_a_later_one():
    assert not kernel.has_ended(4, [Answers(read=4), Answers(read=3)])
    assert kernel.has_ended(4, [Answers(read=4), Answers(read=5)])
