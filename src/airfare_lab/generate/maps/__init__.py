"""Reads an operator's map: NetJSON, meshviewer's or olsrd's. The radio model fills in what it does not say."""

import json
from pathlib import Path

import msgspec

from airfare_lab.files import BadFile, read_bytes
from airfare_lab.generate.maps.build import build_mesh
from airfare_lab.generate.maps.meshviewer import read_meshviewer
from airfare_lab.generate.maps.netjson import read_netjson
from airfare_lab.generate.maps.olsrd import read_olsrd
from airfare_lab.generate.maps.parts import Parts
from airfare_lab.generate.mesh import Mesh


def read_map(path: Path) -> Mesh:
    """The mesh's `notes` say what was left out or guessed. Raises BadFile."""
    parts = Parts()
    try:
        document = json.loads(read_bytes(path))
        keys = document.keys() if isinstance(document, dict) else ()
        read = read_netjson if "type" in keys else read_olsrd if "topology" in keys else read_meshviewer
        read(document, parts)
    except (ValueError, msgspec.ValidationError, RecursionError) as error:
        raise BadFile(f"{path}: not a NetJSON NetworkGraph, a meshviewer file or olsrd's jsoninfo: {error}") from None
    mesh = build_mesh(parts)
    if not mesh.hops:
        raise BadFile(" ".join([f"{path}: None of its `links` works and joins two of its nodes.", *mesh.notes]))
    return mesh
