"""A read: learning every neighbour's advertisement as it stood at some time after the read began.

The reader sends a numbered poll. Each neighbour answers with its advertisement's head, which is the position of the
advertisement's latest change. The answer counts once the reader's mirror of that advertisement has caught up with that
head.
"""

from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

MAX_PENDING = 16  # answers from one neighbour; dropping the oldest only makes a read wait for a later one


class Wait(Enum):
    """For how long a read waits for a neighbour."""

    NEVER = auto()  # it is silent, or long out of hearing
    A_WHILE = auto()  # hearing has just come or gone, and hearing that flickers must not keep a read from ending
    ALWAYS = auto()


class PollAnswer(NamedTuple):
    poll: int
    head: int


class Answers(NamedTuple):
    """What one neighbour has answered."""

    read: int = 0  # the latest poll whose answer we have in full
    pending: tuple[PollAnswer, ...] = ()  # those for which our mirror is still behind


def on_answer(answers: Answers, answer: PollAnswer) -> Answers:
    return Answers(answers.read, (*answers.pending, answer)[-MAX_PENDING:])


def on_mirror(answers: Answers, solid: float) -> Answers:
    """Nothing that we know of the neighbour's advertisement is now older than position `solid`."""
    complete = [answer.poll for answer in answers.pending if answer.head <= solid]
    pending = tuple(answer for answer in answers.pending if answer.head > solid)
    return Answers(max([answers.read, *complete]), pending)


def holds_up(poll: int, patient: bool, wait: Wait, answers: Answers) -> bool:
    """Must the read that began with `poll` still wait for this neighbour? A read is `patient` while it is young."""
    awaited = wait is Wait.ALWAYS or (wait is Wait.A_WHILE and patient)
    return awaited and answers.read < poll


def has_ended(poll: int, patient: bool, neighbours: Iterable[tuple[Wait, Answers]]) -> bool:
    """Idle neighbours count too, for one of them may have turned busy without our knowing yet."""
    return not any(holds_up(poll, patient, wait, answers) for wait, answers in neighbours)
