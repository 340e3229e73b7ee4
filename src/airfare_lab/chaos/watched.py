"""Reads a relay between its steps, as the daemon does. An exception there would end a real relay."""

import msgspec

from airfare.model.stream import MOST_PATIENCE_S
from airfare.protocol.ports import Output, Survey
from airfare.protocol.relay import Relay

POLLS_PER_LISTING = 7  # listings cost more than the steps themselves
INPUTS_PER_LISTING = 31


class WatchedRelay(Relay):
    _polls = _inputs = 0

    def survey(self, now: float, survey: Survey) -> None:
        """The daemon puts off the poll of a relay that is behind, and may read it meanwhile."""
        super().survey(now, survey)
        self._read_between_an_input_and_its_poll()

    def receive(self, now: float, datagram: bytes) -> bool:
        is_news = super().receive(now, datagram)
        self._read_between_an_input_and_its_poll()
        return is_news

    def written(self, now: float, ok: bool) -> None:
        super().written(now, ok)
        self._read_between_an_input_and_its_poll()

    def poll(self, now: float) -> list[Output]:
        outputs = super().poll(now)
        self._polls += 1
        self.uses()
        self.awake_time(now)
        assert self.rests_until <= max(self.deadline, now), f"{self.name} would rest past its own deadline"
        has_work_left = self.deadline <= now  # so its tables may be half changed
        if has_work_left or self._polls % POLLS_PER_LISTING == 0:
            self._read_as_the_api_does()
            self._check_that_no_suspicion_is_missed(now)
        return outputs

    def _check_that_no_suspicion_is_missed(self, now: float) -> None:
        """A heartbeat asks only about the streams in `suspected`."""
        names = {session.stream.name for session in self.sessions(partial=True) or ()}
        soon = now + MOST_PATIENCE_S - 1e-6
        missed = [name for name in names - self.suspected(now) if self.suspected_since(name) < soon]
        assert not missed, f"{self.name} leaves {sorted(missed)} out of its suspected streams"

    def _read_between_an_input_and_its_poll(self) -> None:
        self._inputs += 1
        if self.is_behind or self._inputs % INPUTS_PER_LISTING == 0:
            self.uses()
            self._read_as_the_api_does()

    def _read_as_the_api_does(self) -> None:
        self.crossings()
        msgspec.json.encode(self.unrecovered())
        sessions = self.sessions(partial=self.ready) or []
        status = self.status()
        assert "malformed" not in status.dropped, f"{self.name} cannot read what a neighbour wrote"
        msgspec.json.encode([status, sessions, self.is_behind, self.is_starved, self.price_total])
        msgspec.json.encode([self.unavailable(), self.knows_all_streams])
        live = list(self.listing(self._clock.now, with_ended=False))
        whole = list(self.listing(self._clock.now, with_ended=True))
        assert len(whole) == len(live) + self.ended_streams, f"{self.name} miscounts the streams that have ended"
        for name in [*(session.stream.name for session in sessions), *self.in_doubt]:
            msgspec.json.encode([self.session(name), self.stream(name), self.suspected_since(name)])
            msgspec.json.encode(self.ended_s(self._clock.now, name))
