"""Holds households to their plans at a relay that has no `gate` table, by running a gate in the relay's own process."""

import asyncio
import logging
from contextlib import closing

from airfare.daemon.config import ConfigError
from airfare.daemon.gate import REREAD_S, Setup, run_until_changed
from airfare.daemon.settings import Settings
from airfare.gate.settings import GateSettings
from airfare.history.recorder import Recorder
from airfare.history.settings import HistorySettings
from airfare.radio.settings import LinuxSettings

RETRY_S = 10.0
EQUAL_TURNS = GateSettings(download_weight=1)  # Only a `gate` table asks for films to be favoured.
NO_HISTORY = HistorySettings(days=0)  # A rooftop may have the file too, and only flash memory to write to.

log = logging.getLogger(__name__)


def setup_for_plans(settings: Settings) -> Setup | None:
    config, radio = settings.config, settings.config.radio
    if config.gate or not isinstance(radio, LinuxSettings) or radio.observe_only or not settings.households.listed:
        return None
    return Setup(EQUAL_TURNS, radio, config.api.url, settings.tokens.full, NO_HISTORY, config.history_file)


async def hold_plans(settings: Settings) -> None:
    """Runs for ever. If the gate fails it begins again, as its own process would, and the relay's streams go on."""

    async def next_setup(old: Setup | None) -> Setup | None:
        while (new := setup_for_plans(settings)) == old:
            await asyncio.sleep(REREAD_S)
        return new

    while True:
        if setup := await next_setup(None):
            try:
                with closing(Recorder(setup.history_file, setup.history)) as recorder:
                    await run_until_changed(setup, next_setup, recorder, is_lazy=True)
            except Exception as error:
                log.error("no household is held to its plan: %s", error, exc_info=not isinstance(error, ConfigError))
                await asyncio.sleep(RETRY_S)
