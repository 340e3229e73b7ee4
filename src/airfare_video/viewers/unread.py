"""Knows which households have an earlier stream that cannot be read, and so may have a cap or a stop.

Such a household waits until any stop has run out. It is then held to its lowest rendition, which no cap is below.
A stream is unread if the relay lists it as in doubt, or if the origin failed to read it after its end. Only its name is
known, so each name has a short hash of its household. The relay does not name the streams in doubt that have ended. So
until an origin has had one whole listing since its start, every household that may have been watching counts too.
"""

import math
import time
from collections.abc import Collection, Container

from airfare_video.memory import Memory
from airfare_video.viewers.interventions import KEPT_S, Names, Recipient, Viewing

SAVED = ("unread streams",)
TURNED_AWAY_S = 30
"""After an operator has stopped a household's stream."""


class UnreadStreams:
    def __init__(self, names: Names, memory: Memory) -> None:
        self._names, self._memory = names, memory
        self._since: dict[str, dict[str, float]] = {}  # by the hash of a household and the name of a stream
        self._stops_end_at: dict[str, float] = {}  # by that hash. Unlike a cap, a stop outlasts a household's leaving
        self._in_doubt: frozenset[str] = frozenset()
        self._knows_names = True  # of all the streams of earlier runs that may have a cap or a stop
        self._first_listed_at = math.inf
        self._may_have_watched: dict[Recipient, bool] = {}  # before this run, and without leaving since
        self._add(memory.get(SAVED, list) or ())

    def await_a_listing(self) -> None:
        """An earlier run of this origin may have left streams."""
        self._knows_names = False

    def may_hide_a_cap(self, recipient: Recipient, present: str, known_rank: int = 0) -> bool:
        """`present` is the household's present stream. A cap of a lower rank than `known_rank` has been replaced."""
        if not self._knows_names and known_rank <= 2 * self._names.first_serial:
            is_early = time.monotonic() < self._first_listed_at + KEPT_S
            if self._may_have_watched.setdefault(recipient, is_early):
                return True
        names = self._since.get(recipient.digest, ()) if self._since else ()
        return any(name != present and known_rank <= 2 * self._names.serial_of(name) for name in names)

    def may_hide_a_stop(self, recipient: Recipient) -> bool:
        """A relay confirms no stop of a stream that it cannot show, so any stop is older than the doubt."""
        ends_at = -math.inf if self._knows_names else self._first_listed_at + TURNED_AWAY_S
        return time.monotonic() < max(ends_at, self._stops_end_at.get(recipient.digest, -math.inf))

    def note_doubts(self, in_doubt: Collection[str]) -> None:
        before, self._in_doubt = self._in_doubt, frozenset(in_doubt)
        self.note_unread(self._in_doubt - before)

    def note_unread(self, names: Collection[str]) -> None:
        """Their households are held until a listing has those streams."""
        if self._add(names):
            self._save()

    def _add(self, names: Collection[str]) -> bool:
        """Returns whether any is new."""
        now, has_added = time.monotonic(), False
        for name in names:
            viewing = self._memory.get(name, Viewing)
            if (parts := self._names.parse(name)) and parts["household"] and not (viewing and viewing.was_left):
                streams = self._since.setdefault(parts["household"], {})
                if name not in streams:
                    streams[name], self._stops_end_at[parts["household"]] = now, now + TURNED_AWAY_S
                    has_added = True
        return has_added

    def note_listing(
        self,
        listed: Container[str],
        asked_at: float,
        in_use: Collection[Recipient],
        *,
        knows_names: bool,
        is_complete: bool,
    ) -> None:
        """Call it once the listed streams' caps have been taken in. A household that stays away has left."""
        watching, now = {recipient.digest for recipient in in_use}, time.monotonic()
        self._first_listed_at = min(self._first_listed_at, now)
        if knows_names:
            self._knows_names, self._may_have_watched = True, {}
        for household, streams in list(self._since.items()):
            for name, since in list(streams.items()):
                if since <= asked_at and (name in listed or (is_complete and name not in self._in_doubt)):
                    del streams[name]
                elif household not in watching and now > since + KEPT_S:
                    self._note_left(streams, name)
            if not streams:
                del self._since[household]
                self._stops_end_at.pop(household, None)
        self._stops_end_at = {
            household: at
            for household, at in self._stops_end_at.items()
            if at > now and (household in self._since or self._in_doubt or not is_complete)
        }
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
        self._memory.put(name, Viewing(was_left=True))

    def _save(self) -> None:
        self._memory.put(SAVED, sorted(name for streams in self._since.values() for name in streams))
