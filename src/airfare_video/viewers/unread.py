"""Knows which households have an earlier stream whose cap cannot be read, because it waits for a dead replica.

Such a household is held to its base layer, which no cap is below. The relay gives only the names of those streams, so
each name has a short hash of its household. The names are saved, since the relay leaves out any that the origin has
tried to stop. A relay that may not know even the names has every household held that may have been watching.
"""

import time
from collections.abc import Collection, Container

from airfare_video.memory import Memory
from airfare_video.viewers.interventions import KEPT_S, Names, Recipient, Viewing, original_of

SAVED = ("unread streams",)


class UnreadStreams:
    def __init__(self, names: Names, memory: Memory) -> None:
        self._names, self._memory = names, memory
        self._since: dict[str, dict[str, float]] = {}  # by the hash of a household and the name of a stream
        self._in_doubt: frozenset[str] = frozenset()
        self._began_at = time.monotonic()
        self._knows_names = False  # whether the relay has been able to name all earlier streams, at any time since
        self._relay_knows_names = False  # when it last answered
        self._may_have_watched: dict[Recipient, bool] = {}  # before `_began_at`, and without leaving since
        self._add(memory.get(SAVED, list) or ())

    def may_hide_a_cap(self, recipient: Recipient, present: str) -> bool:
        """`present` is the household's present stream, which has a successor if it is in doubt itself."""
        is_early = time.monotonic() < self._began_at + KEPT_S
        if not self._knows_names and self._may_have_watched.setdefault(recipient, is_early):
            return True
        return any(original_of(name) != present for name in self._since.get(recipient.digest, ()))

    def note_doubts(self, in_doubt: Collection[str], knows_names: bool) -> None:
        """A household that has been held stays so until the next listing, which may have its cap."""
        self._relay_knows_names = knows_names
        self._knows_names |= knows_names and not self._may_have_watched
        before, self._in_doubt = self._in_doubt, frozenset(in_doubt)
        if new := self._in_doubt - before:
            self._add(new)
            self._save()

    def _add(self, names: Collection[str]) -> None:
        for name in names:
            viewing = self._memory.get(original_of(name), Viewing)
            if (parts := self._names.parse(name)) and parts["household"] and not (viewing and viewing.was_left):
                self._since.setdefault(parts["household"], {}).setdefault(name, time.monotonic())

    def note_listing(self, listed: Container[str], is_complete: bool, in_use: Collection[Recipient]) -> None:
        """Call it once the listed streams' caps have been taken in. A household that stays away has left."""
        if self._relay_knows_names:
            self._knows_names, self._may_have_watched = True, {}
        watching, now = {recipient.digest for recipient in in_use}, time.monotonic()
        for household, streams in list(self._since.items()):
            for name, since in list(streams.items()):
                if name in listed or (is_complete and name not in self._in_doubt):
                    del streams[name]
                elif household not in watching and now > since + KEPT_S:
                    self._note_left(streams, name)
            if not streams:
                del self._since[household]
        self._save()

    def note_leaving(self, recipient: Recipient) -> None:
        """A cap ends when its household stops watching."""
        if not self._knows_names:
            self._may_have_watched[recipient] = False
        streams = self._since.pop(recipient.digest, {})
        for name in list(streams):
            self._note_left(streams, name)

    def _note_left(self, streams: dict[str, float], name: str) -> None:
        del streams[name]
        self._memory.put(original_of(name), Viewing(was_left=True))

    def _save(self) -> None:
        self._memory.put(SAVED, sorted(name for streams in self._since.values() for name in streams))
