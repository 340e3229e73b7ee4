"""Finds a link that has died, to a neighbour that is still heard on another.

The relay's own failure detector misses these, since each control datagram goes out on every link to its reader. For
the same reason, a link is known to be dead once the datagrams that arrive by the others keep failing to arrive by it.
Most of those are multicasts, which Wi-Fi does not retry. So a link that is suspected is also probed by unicast.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Mapping
from dataclasses import dataclass
from typing import Generic, TypeVar

from airfare.radio.discovery import Neighbour

SILENT_LINK_S = 1.5  # for which it has brought nothing, not even a beacon
MISSED_S, MISSED = 0.9, 3  # the span and the number of the missed datagrams, so that one lost burst proves nothing
SUSPECT_S = 0.7  # of such silence, after which it is probed at every review

_Link = TypeVar("_Link", bound=Hashable)


@dataclass
class _Silence:
    heard_at: float
    first_missed_at: float = 0.0
    missed: int = 0
    proven: bool = False


class Twins(Generic[_Link]):
    def __init__(self) -> None:
        self._arrivals: Counter[tuple[_Link, bytes]] = Counter()  # since the last review
        self._answers: set[tuple[_Link, bytes]] = set()  # likewise
        self._silences: dict[tuple[_Link, str], _Silence] = {}

    def hear(self, link: _Link, source: bytes) -> None:
        """Notes a control datagram."""
        self._arrivals[link, source] += 1

    def hear_answer(self, link: _Link, source: bytes) -> None:
        """Notes the answer to a probe, which is sent on one link only."""
        self._answers.add((link, source))

    def suspects(self, now: float) -> list[tuple[_Link, str]]:
        """The links to probe, each with its neighbour's name."""
        return [way for way, each in self._silences.items() if each.missed and now - each.heard_at > SUSPECT_S]

    def review(self, now: float, neighbours: Mapping[_Link, Mapping[str, Neighbour]]) -> set[tuple[_Link, str]]:
        """Returns each link that brings nothing from a neighbour, with that neighbour's name."""
        ways: defaultdict[str, dict[_Link, Neighbour]] = defaultdict(dict)
        twins = heard_twice(neighbours.values())
        for link, reached in neighbours.items():
            for name in reached.keys() & twins:
                ways[name][link] = reached[name]
        before, self._silences = self._silences, {}
        for name, links in ways.items():
            counts = {link: self._arrivals[link, neighbour.source] for link, neighbour in links.items()}
            for link, neighbour in links.items():
                is_heard = counts[link] or (link, neighbour.source) in self._answers
                heard_at, silence = now if is_heard else neighbour.heard_at, before.get((link, name))
                if silence is None or heard_at > silence.heard_at:
                    silence = _Silence(heard_at)
                elif missed := max(counts.values()):
                    _note_missed(silence, now, missed)
                self._silences[link, name] = silence
        self._arrivals.clear()
        self._answers.clear()
        return {way for way, silence in self._silences.items() if silence.proven}


def heard_twice(by_link: Iterable[Collection[str]]) -> set[str]:
    """The names of the neighbours that more than one link reaches."""
    once: set[str] = set()
    twice: set[str] = set()
    for names in by_link:
        twice |= once.intersection(names)
        once.update(names)
    return twice


def _note_missed(silence: _Silence, now: float, missed: int) -> None:
    if not silence.missed:
        silence.first_missed_at = now
    silence.missed += missed
    is_sustained = silence.missed >= MISSED and now - silence.first_missed_at >= MISSED_S
    silence.proven = is_sustained and now - silence.heard_at > SILENT_LINK_S
