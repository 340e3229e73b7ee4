"""Keeps the directory in a file. After a restart the map then still shows the relays that went down before it."""

import logging
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from airfare.model.summary import Summary
from airfare_map.directory import Directory

log = logging.getLogger(__name__)


class _Known(Struct):
    urls: list[str]
    answered_at: float
    summary: Summary
    sponsor: str | None = None


def save(directory: Directory, path: Path) -> None:
    """Streams are left out, since they tell who watched when."""
    known = [
        _Known(list(relay.urls), relay.answered_at, replace(relay.summary, streams=()), directory.sponsor(relay))
        for relay in directory.relays.values()
        if relay.summary and relay.answered_at
    ]
    draft = path.with_name(f"{path.name}.new")
    try:
        draft.write_bytes(msgspec.json.encode(known))
        draft.replace(path)
    except OSError as error:
        log.warning("cannot write %s: %s", path, error.strerror)


def load(directory: Directory, path: Path) -> None:
    """The file can be rebuilt from the mesh, so the map carries on without one that is missing or damaged."""
    try:
        known = msgspec.json.decode(path.read_bytes(), type=list[_Known])
    except FileNotFoundError:
        return
    except (OSError, msgspec.DecodeError) as error:
        log.warning("cannot read %s, so the map starts afresh: %s", path, error)
        return
    for each in known:
        directory.recall(each.answered_at, each.urls, each.summary, each.sponsor)
