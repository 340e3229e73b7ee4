"""Polls each radio by itself, so that a slow one delays no other."""

import asyncio
import logging
import math
import random
import time
from collections.abc import Callable, Sequence
from contextlib import aclosing

from airfare.telemetry.readings import Reading, Source, Unreadable
from airfare.telemetry.settings import Make, PolledRadio
from airfare.telemetry.snmp import SnmpSource
from airfare.telemetry.web import OpenWrtSource, RouterOsSource

log = logging.getLogger(__name__)

SOURCES: dict[Make, Callable[[PolledRadio], Source]] = {
    Make.AIRMAX: SnmpSource,
    Make.AIRFIBER: SnmpSource,
    Make.OPENWRT: OpenWrtSource,
    Make.ROUTEROS: RouterOsSource,
}
READ_S = 20.0  # for a first walk of a large sector
RETRY_S = 5.0
FROZEN_S = 30.0  # Some radios work their figures out only every 15 s.
GOOD_S = 6.0  # for which a reading counts, beyond the time until the next

OnReading = Callable[[PolledRadio, Reading, float], None]
"""Also takes the time at which the reading ceases to count."""


class Poller:
    def __init__(self, on_reading: OnReading) -> None:
        self.troubles: dict[PolledRadio, str] = {}
        self._on_reading = on_reading
        self._wanted: Sequence[PolledRadio] = ()
        self._changed = asyncio.Event()

    def configure(self, radios: Sequence[PolledRadio]) -> None:
        self._wanted = radios
        self._changed.set()

    async def run(self) -> None:
        polling: dict[PolledRadio, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while await self._changed.wait():
                self._changed.clear()
                for radio in polling.keys() - self._wanted:
                    polling.pop(radio).cancel()
                    self.troubles.pop(radio, None)
                for radio in set(self._wanted) - polling.keys():
                    polling[radio] = tasks.create_task(self._keep_polling(radio))

    async def _keep_polling(self, radio: PolledRadio) -> None:
        last, changed_at = None, -math.inf
        await asyncio.sleep(random.random() * radio.poll_s)
        async with aclosing(SOURCES[radio.kind](radio)) as source:
            while True:
                asked_at = time.monotonic()
                try:
                    reading = await read(source)
                except Unreadable as error:
                    self._note(radio, str(error))
                    await asyncio.sleep(max(RETRY_S, radio.poll_s))
                    continue
                if reading != last:
                    last, changed_at = reading, asked_at
                if asked_at < changed_at + max(FROZEN_S, 2 * radio.poll_s):
                    self._on_reading(radio, reading, time.monotonic() + radio.poll_s + GOOD_S)
                self._note(radio, "")
                await asyncio.sleep(max(asked_at + radio.poll_s - time.monotonic(), radio.poll_s / 4))

    def _note(self, radio: PolledRadio, trouble: str) -> None:
        if trouble and trouble != self.troubles.get(radio):
            log.warning("the radio of %s cannot be read, so its capacity is only learned: %s", radio.link, trouble)
            self.troubles[radio] = trouble
        elif not trouble and self.troubles.pop(radio, ""):
            log.info("the radio of %s can be read again", radio.link)


async def read(source: Source) -> Reading:
    """Raises Unreadable, whatever a radio's answer does to the code that reads it."""
    try:
        async with asyncio.timeout(READ_S):
            return await source.read()
    except TimeoutError:
        raise Unreadable(f"it has not answered within {READ_S:.0f} s") from None
    except OSError as error:
        raise Unreadable(f"it cannot be reached: {error.strerror}") from None
    except (Unreadable, asyncio.CancelledError, KeyboardInterrupt, SystemExit, GeneratorExit):
        raise
    except BaseException as error:  # The SNMP library panics on some answers, and a panic is no `Exception`.
        raise Unreadable(f"its answer cannot be understood ({type(error).__name__})") from None
    finally:
        if (task := asyncio.current_task()) and task.cancelling():  # `wait_for` can swallow that in Python 3.11.
            raise asyncio.CancelledError
