"""Whose marks are trusted behind a radio that rewrites MAC addresses."""

import pytest

from airfare.model.stream import Packets
from airfare.protocol.ports import Crossing
from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.shaping.border import Border

RADIO = bytes.fromhex("020000000099")


def is_trusted(border, mac):
    return f'"air" . {mac.hex(":")}' in border.rules.sets["trusted_macs"].elements


def trusts_the_radio(*shapes):
    inlets = [Inlet(f"r{n}", "air", bytes([n] * 6), each, bytes([n] * 16)) for n, each in enumerate(shapes, 1)]
    border = Border(7401)
    border.note(inlets, [])
    border.note_macs({("air", each.source): [RADIO] for each in inlets})
    assert not border.awaits_macs
    return is_trusted(border, RADIO)


def test_an_address_that_neighbours_share_is_trusted_only_if_they_all_shape():
    assert trusts_the_radio(True, True)
    assert not trusts_the_radio(True, False)


def test_a_forged_datagram_neither_displaces_a_neighbour_nor_joins_one_whose_address_is_its_own():
    own, forged = bytes([1] * 6), [bytes([n] * 6) for n in range(2, 9)]
    for first, trusted in (own, {own}), (RADIO, {own, RADIO, forged[0]}):
        border = Border(7401)
        border.note([Inlet("r", "air", own, True, bytes(16))], [])
        border.note_macs({("air", bytes(16)): [first]})
        border.note_macs({("air", bytes(16)): [*forged, first]})
        assert {mac for mac in (own, RADIO, *forged) if is_trusted(border, mac)} == trusted


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/marks-are-lost-when-a-radio-is-replaced.md"
)
def test_a_forged_address_is_not_trusted_beside_a_rewritten_one_that_is_still_seen():
    border, origin, forged = Border(7401), ("air", bytes(16)), bytes([2] * 6)
    border.note([Inlet("r", "air", bytes([1] * 6), True, bytes(16))], [])
    border.note_macs({origin: [RADIO]})
    border.note_macs({origin: [RADIO, forged]})
    assert not is_trusted(border, forged)


def test_an_observing_neighbours_marks_count_toward_every_address_of_a_film():
    border = Border(7401)
    film = Crossing(
        "far", "film", "10.0.0.3", None, "r", "next", 2, 5000, True, 1500, packets=Packets(destination="10.0.0.0/24")
    )
    border.note([Inlet("r", "air", bytes([1] * 6), False, bytes(16))], [film])
    assert any("10.0.0.0/24" in each.elements for each in border.rules.sets.values())
