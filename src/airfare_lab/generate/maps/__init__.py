"""Reads an operator's map: NetJSON, or meshviewer JSON. The radio model fills in what it does not say."""

import json
from pathlib import Path

import msgspec

from airfare_lab.files import BadFile, read_bytes
from airfare_lab.generate.maps.build import build_mesh
from airfare_lab.generate.maps.meshviewer import read_meshviewer
from airfare_lab.generate.maps.netjson import read_netjson
from airfare_lab.generate.maps.parts import Parts
from airfare_lab.generate.mesh import Mesh


def read_map(path: Path) -> Mesh:
    """The mesh's `notes` say what was left out or guessed. Raises BadFile."""
    parts = Parts()
    try:
        document = json.loads(read_bytes(path))
        read = read_netjson if isinstance(document, dict) and "type" in document else read_meshviewer
        read(document, parts)
    except (ValueError, msgspec.ValidationError, RecursionError) as error:
        raise BadFile(f"{path}: not a NetJSON NetworkGraph or a meshviewer file: {error}") from None
    mesh = build_mesh(parts)
    if not mesh.hops:
        raise BadFile(" ".join([f"{path}: None of its `links` works and joins two of its nodes.", *mesh.notes]))
    return mesh
