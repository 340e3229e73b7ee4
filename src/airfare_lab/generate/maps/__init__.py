"""Reads an operator's map, in any of several formats. The radio model fills in what it does not say."""

import json
from pathlib import Path

import msgspec

from airfare.gate.libreqos import is_network
from airfare_lab.files import BadFile, read_bytes
from airfare_lab.generate.maps.build import build_mesh
from airfare_lab.generate.maps.libreqos import read_libreqos
from airfare_lab.generate.maps.meshviewer import read_meshviewer
from airfare_lab.generate.maps.netjson import read_netjson
from airfare_lab.generate.maps.olsrd import read_olsrd
from airfare_lab.generate.maps.parts import Parts
from airfare_lab.generate.maps.stated import Stated
from airfare_lab.generate.maps.table import SUFFIXES, read_table
from airfare_lab.generate.mesh import Mesh

FORMATS = "NetJSON, a meshviewer file, olsrd's jsoninfo, LibreQoS's JSON, or a table of links saved as .csv"


def read_map(path: Path, stated: Stated | None = None) -> Mesh:
    """The mesh's `notes` say what was left out or guessed. Raises UserError."""
    parts = Parts()
    if path.name.lower().removesuffix(".gz").endswith(SUFFIXES):
        read_table(path, parts)
    else:
        _read_json(path, parts)
    if stated:
        stated.apply(parts)
    mesh = build_mesh(parts)
    if not mesh.hops:
        fault = f"{path}: None of its `links` works and joins a gateway to another node."
        raise BadFile(" ".join([fault, *mesh.notes]))
    return mesh


def _read_json(path: Path, parts: Parts) -> None:
    try:
        document = json.loads(read_bytes(path))
        keys = document.keys() if isinstance(document, dict) else ()
        read = read_netjson if "type" in keys else read_olsrd if "topology" in keys else read_meshviewer
        (read_libreqos if is_network(document) else read)(document, parts)
    except (ValueError, msgspec.ValidationError, RecursionError) as error:
        raise BadFile(f"{path}: cannot read it as a map: {error}. A map is {FORMATS}.") from None
