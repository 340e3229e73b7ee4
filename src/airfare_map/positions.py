"""Relays' locations from the map that a community already keeps: a NetJSON NetworkGraph, or meshviewer JSON."""

import logging
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from airfare.errors import UserError
from airfare.model.summary import Location
from airfare.model.text import read_text

NAME_FIELDS = "id", "label", "name", "node_id", "hostname"
ADDRESS_FIELDS = "local_addresses", "addresses"

log = logging.getLogger(__name__)


class _Graph(Struct):
    nodes: list[dict[str, Any]]


class Positions:
    def __init__(self, path: Path | None = None) -> None:
        """Raises UserError if the file cannot be used."""
        self._path = path
        self._locations = read_positions(path) if path else {}

    def find(self, aliases: Iterable[str]) -> Location | None:
        """By the first of a relay's names and addresses that the file knows."""
        return next(filter(None, (self._locations.get(alias.lower()) for alias in aliases)), None)

    def reload(self) -> None:
        try:
            self._locations = read_positions(self._path) if self._path else {}
        except UserError as error:
            log.warning("%s; the positions that were read before stay in use", error)


def read_positions(path: Path) -> dict[str, Location]:
    """Each node's location, under every name and address that the file gives it."""
    try:
        graph = msgspec.json.decode(read_text(path), type=_Graph)
    except OSError as error:
        raise UserError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, RecursionError) as error:
        raise UserError(f"{path} is not a NetJSON NetworkGraph or a meshviewer file: {error}") from error
    locations: dict[str, Location] = {}
    for node in graph.nodes:
        # NetJSON keeps its extensions under `properties`, and meshviewer's nodes.json has everything under `nodeinfo`.
        parts = [part for part in (node, node.get("properties"), node.get("nodeinfo")) if isinstance(part, dict)]
        if location := next(filter(None, map(_location, parts)), None):
            locations |= {alias.lower(): location for part in parts for alias in _aliases(part)}
    if not locations:
        raise UserError(f"no node in {path} has a location")
    return locations


def _location(part: dict[str, Any]) -> Location | None:
    """Real files have empty and impossible locations, and 0, 0 for a router whose owner gave none."""
    given = part.get("location")
    if not isinstance(given, dict):
        return None
    latitude = given.get("latitude", given.get("lat"))
    longitude = given.get("longitude", given.get("lng", given.get("lon")))
    try:
        location = msgspec.convert({"latitude": latitude, "longitude": longitude}, Location, strict=False)
    except msgspec.ValidationError:
        return None
    return location if location.latitude or location.longitude else None


def _aliases(part: dict[str, Any]) -> Iterator[str]:
    addresses = [address for key in ADDRESS_FIELDS if isinstance(part.get(key), list) for address in part[key]]
    return (alias for alias in (*map(part.get, NAME_FIELDS), *addresses) if isinstance(alias, str))
