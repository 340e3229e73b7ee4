"""Whose marks are trusted behind a radio that rewrites MAC addresses."""

from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.shaping.border import Border

RADIO = bytes.fromhex("020000000099")


def trusts_the_radio(*shapes):
    inlets = [Inlet(f"r{n}", "air", bytes([n] * 6), each, bytes([n] * 16)) for n, each in enumerate(shapes, 1)]
    border = Border(["air"], 7401)
    border.note(inlets, [])
    border.note_macs({("air", each.source): [RADIO] for each in inlets})
    assert not border.awaits_macs
    return any(RADIO.hex(":") in line and line.endswith("accept") for line in border.chains)


def test_an_address_that_neighbours_share_is_trusted_only_if_they_all_shape():
    assert trusts_the_radio(True, True)
    assert not trusts_the_radio(True, False)
