"""Makes a relay and the bookings' records from a store, and sets that store aside if it is damaged."""

import logging
import time
from collections.abc import Callable
from random import Random

from airfare.daemon.mirror import Mirror
from airfare.daemon.records import INCOMPLETE, PREFIX, Records, Writer
from airfare.daemon.store import Rows, Store
from airfare.protocol.relay import Relay
from airfare.radio.base import clock

log = logging.getLogger(__name__)


def load_relay(
    store: Store | Mirror, make: Callable[..., Relay], write: Writer, *, trust_disk: bool, is_new: bool
) -> tuple[Relay, Records]:
    """The store is opened for writing only once the relay has understood all that is in it."""

    def load(salvaged: Rows, *, trust_disk: bool = False, is_new: bool = False) -> tuple[Relay, Rows]:
        saved = store.read()
        others = {key: saved.pop(key) for key in list(saved) if key.startswith(PREFIX)}
        claims = {"trust_disk": trust_disk, "is_new": is_new and not store.is_restored}
        relay = make(now=clock(), wall_time=time.time(), rng=Random(), saved=saved, disk_id=store.disk_id, **claims)
        store.open(salvaged)
        return relay, others | salvaged

    try:
        relay, others = load({}, trust_disk=trust_disk, is_new=is_new)
        return relay, Records(others, write, may_be_old=store.is_restored)
    except ValueError as error:
        log.error("the store in %s is damaged (%s): set aside, to be recovered from replicas", store.folder, error)
        salvaged, is_whole = store.salvage(PREFIX)
        store.set_aside()
        if trust_disk:  # The operator vouched for the streams on the disk, and has not agreed to lose them all.
            log.warning("--trust-disk does not apply to a damaged store. To go on with an empty one, give it again")
        relay, others = load(salvaged if is_whole else salvaged | {PREFIX + INCOMPLETE: b"true"})
        return relay, Records(others, write, may_be_old=True)
