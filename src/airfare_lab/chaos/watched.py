"""Reads a relay between its steps, as the daemon does. An exception there would end a real relay."""

import msgspec

from airfare.protocol.ports import Output
from airfare.protocol.relay import Relay

POLLS_PER_LISTING = 7  # listings cost more than the steps themselves


class WatchedRelay(Relay):
    _polls = 0

    def poll(self, now: float) -> list[Output]:
        outputs = super().poll(now)
        self._polls += 1
        self.uses()
        has_work_left = self.deadline <= now  # so its tables may be half changed
        if has_work_left or self._polls % POLLS_PER_LISTING == 0:
            self._read_as_the_api_does()
        return outputs

    def _read_as_the_api_does(self) -> None:
        sessions = self.sessions() or []
        msgspec.json.encode([self.status(), sessions, self.is_behind, self.price_total])
        for name in [*(session.stream.name for session in sessions), *self.in_doubt]:
            msgspec.json.encode([self.session(name), self.stream(name), self.suspected_since(name)])
