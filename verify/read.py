"""Checks that the real steps of `kernel.read` give a relay fresh advertisements, even over a hostile network.

A datagram that has been sent stays in the network for ever, so it may arrive late, in any order, many times or never.
The invariant is the one that `verify.budget` assumes: when a read ends, the mirror of every neighbour's advertisement
is at least as new as that advertisement was when the read began.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from airfare.protocol.kernel import read as kernel


class Neighbour(NamedTuple):
    head: int = 0  # the latest version of its advertisement
    solid: int = 0  # the version up to which our mirror is complete
    in_network: frozenset[kernel.PollAnswer] = frozenset()
    answers: kernel.Answers = kernel.Answers()


class Read(NamedTuple):
    poll: int
    heads: tuple[int, ...]  # the advertisements' versions when the read began, which the reader cannot know


class World(NamedTuple):
    neighbours: tuple[Neighbour, ...]
    polls: int = 0  # every poll up to this number is in the network
    reads: tuple[Read, ...] = ()


@dataclass(frozen=True)
class Reading:
    neighbours: int
    changes: int  # how many times each advertisement may change
    polls: int

    @property
    def name(self) -> str:
        return f"reads of {self.neighbours} advertisements that change {self.changes} times, with {self.polls} polls"

    def initial(self) -> list[World]:
        return [World((Neighbour(),) * self.neighbours)]

    def check(self, world: World) -> None:
        neighbours = [each.answers for each in world.neighbours]
        for read in world.reads:
            if kernel.has_ended(read.poll, neighbours):
                fresh = [each.solid >= head for each, head in zip(world.neighbours, read.heads, strict=True)]
                assert all(fresh), "a read has ended on a stale mirror"

    def moves(self, world: World) -> Iterator[tuple[object, World]]:
        if world.polls < self.polls:
            poll = world.polls + 1
            read = Read(poll, tuple(each.head for each in world.neighbours))
            yield ("a read begins with poll", poll), World(world.neighbours, poll, (*world.reads, read))
        for index, neighbour in enumerate(world.neighbours):
            for label, after in self._steps(neighbour, world.polls):
                neighbours = (*world.neighbours[:index], after, *world.neighbours[index + 1 :])
                yield ("neighbour", index, *label), world._replace(neighbours=neighbours)

    def _steps(self, neighbour: Neighbour, polls: int) -> Iterator[tuple[tuple[object, ...], Neighbour]]:
        if neighbour.head < self.changes:
            yield ("changes its advertisement",), neighbour._replace(head=neighbour.head + 1)
        for poll in range(1, polls + 1):
            answer = kernel.PollAnswer(poll, neighbour.head)
            yield ("sends", answer), neighbour._replace(in_network=neighbour.in_network | {answer})
        for answer in sorted(neighbour.in_network):
            answers = kernel.on_mirror(kernel.on_answer(neighbour.answers, answer), neighbour.solid)
            yield ("is heard to say", answer), neighbour._replace(answers=_without_repeats(answers))
        for solid in range(neighbour.solid + 1, neighbour.head + 1):
            answers = kernel.on_mirror(neighbour.answers, solid)
            yield ("is replicated up to", solid), neighbour._replace(solid=solid, answers=answers)


def _without_repeats(answers: kernel.Answers) -> kernel.Answers:
    """Sorts the pending answers and drops duplicates, which have no effect and would only multiply the states."""
    return answers._replace(pending=tuple(sorted(set(answers.pending))))


def cases(quick: bool) -> list[Reading]:
    if quick:
        return [Reading(neighbours=1, changes=2, polls=2), Reading(neighbours=2, changes=1, polls=1)]
    return [Reading(neighbours=1, changes=2, polls=3), Reading(neighbours=2, changes=1, polls=2)]
