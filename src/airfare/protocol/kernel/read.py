"""A read, by which a relay learns every neighbour's advertisement as it stood at some time after the read began.

The reader sends a numbered poll. Each neighbour answers with its advertisement's head, which is the position of the
advertisement's latest change. The answer counts once the reader's mirror of that advertisement has caught up with that
head.
"""

from collections.abc import Iterable
from typing import NamedTuple

MAX_PENDING = 16  # answers kept for one neighbour. Dropping the oldest only makes a read wait for a later one


class PollAnswer(NamedTuple):
    poll: int
    head: int


class Answers(NamedTuple):
    """What one neighbour has answered."""

    read: int = 0  # the latest poll whose answer we have in full
    pending: tuple[PollAnswer, ...] = ()  # the answers with which our mirror has not yet caught up


def on_answer(answers: Answers, answer: PollAnswer) -> Answers:
    return Answers(answers.read, (*answers.pending, answer)[-MAX_PENDING:])


def on_mirror(answers: Answers, solid: float) -> Answers:
    """Completes the answers that our mirror covers, now that nothing in it is older than position `solid`."""
    complete = [answer.poll for answer in answers.pending if answer.head <= solid]
    pending = tuple(answer for answer in answers.pending if answer.head > solid)
    return Answers(max([answers.read, *complete]), pending)


def has_ended(poll: int, neighbours: Iterable[Answers]) -> bool:
    """Whether the read that began with `poll` has ended. It waits for idle neighbours too: one may have turned busy."""
    return all(answers.read >= poll for answers in neighbours)
