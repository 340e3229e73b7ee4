"""A read, by which a relay learns every neighbour's advertisement as it stood at some time after the read began.

The reader sends a numbered poll. Each neighbour answers with its advertisement's head, which is the position of the
advertisement's latest change. The answer counts once the reader's mirror of that advertisement has caught up with that
head.
"""

from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

MAX_PENDING = 16  # answers kept for one neighbour. Dropping the oldest only makes a read wait for a later one


class Wait(Enum):
    """For how long a read waits for a neighbour."""

    NEVER = auto()  # the neighbour is silent, or has long been out of range
    A_WHILE = auto()  # it has just gone out of range. A flapping neighbour must not block a read for ever
    ALWAYS = auto()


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


def holds_up(poll: int, patient: bool, wait: Wait, answers: Answers) -> bool:
    """Whether the read that began with `poll` must still wait for this neighbour. A read is `patient` at first."""
    awaited = wait is Wait.ALWAYS or (wait is Wait.A_WHILE and patient)
    return awaited and answers.read < poll


def has_ended(poll: int, patient: bool, neighbours: Iterable[tuple[Wait, Answers]]) -> bool:
    """Whether a read has ended. It waits for idle neighbours too, because one may have just become busy."""
    return not any(holds_up(poll, patient, wait, answers) for wait, answers in neighbours)
