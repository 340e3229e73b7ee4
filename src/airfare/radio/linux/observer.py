"""The enforcer of a relay that only observes. It says what would be enforced, and touches nothing."""

import logging

from airfare.model.stream import Grant, State, Stream
from airfare.protocol.ports import Thin
from airfare.radio.base import Enforcer
from airfare.radio.linux.arrival import counters
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.linux.plain import pings
from airfare.radio.settings import LinuxSettings

log = logging.getLogger(__name__)


class Observer(Enforcer):
    def __init__(self, settings: LinuxSettings | None = None) -> None:
        self._settings = settings

    async def open(self) -> None:
        if self._settings:  # A relay that shaped, and then crashed, has left its rules behind.
            await TcEnforcer(self._settings).remove_rules()
            for name in pings.TABLE, counters.TABLE:
                await Table(name).remove()
        log.info("observing only: no traffic is shaped or dropped")

    def grant(self, stream: Stream, grant: Grant) -> None:
        if grant.state is not State.STOPPED:
            log.info("would hold %s to %g kbps", stream.name, grant.kbps)

    def thin(self, thin: Thin) -> None:
        if thin.kbps is not None:
            log.info("would thin %s from %s to %g kbps", thin.stream, thin.home, thin.kbps)
