"""Whose marks are trusted behind a radio that rewrites MAC addresses."""

from airfare.model.stream import Packets
from airfare.protocol.ports import Crossing
from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.shaping.border import Border

RADIO = bytes.fromhex("020000000099")
OWN, NEW_RADIO, FORGED = (bytes([n] * 6) for n in (1, 2, 3))


def is_trusted(border, mac):
    return f'"air" . {mac.hex(":")}' in border.rules.sets["trusted_macs"].elements


def trusts_the_radio(*shapes):
    inlets = [Inlet(f"r{n}", "air", bytes([n] * 6), each, bytes([n] * 4)) for n, each in enumerate(shapes, 1)]
    border = Border(7401)
    border.note(inlets, [])
    border.note_macs({each.proof: RADIO for each in inlets})
    return is_trusted(border, RADIO)


def trusted_after(*carriers):
    """One brings each of the neighbour's beacons, while a forger sends beacons that the relay does not accept."""
    border = Border(7401)
    for number, carrier in enumerate(carriers):
        border.note([Inlet("r", "air", OWN, True, bytes([number] * 4))], [])
        border.note_macs({b"fake": FORGED, bytes([number] * 4): carrier})
    return {mac for mac in (OWN, RADIO, NEW_RADIO, FORGED) if is_trusted(border, mac)}


def test_an_address_that_neighbours_share_is_trusted_only_if_they_all_shape():
    assert trusts_the_radio(True, True)
    assert not trusts_the_radio(True, False)


def test_a_forged_datagram_neither_displaces_a_neighbour_nor_joins_one_whose_address_is_its_own():
    assert trusted_after(OWN, OWN) == {OWN}
    assert trusted_after(OWN, FORGED) == {OWN}  # It has repeated a beacon that we missed.


def test_a_forged_address_is_not_trusted_beside_a_rewritten_one_that_is_still_seen():
    assert trusted_after(RADIO, RADIO) == {OWN, RADIO}


def test_a_new_radio_is_trusted_with_its_first_beacon_and_displaces_the_old_with_its_second():
    assert trusted_after(RADIO, NEW_RADIO) == {OWN, RADIO, NEW_RADIO}
    assert trusted_after(RADIO, NEW_RADIO, NEW_RADIO) == {OWN, NEW_RADIO}


def test_an_observing_neighbours_marks_count_toward_every_address_of_a_film():
    border = Border(7401)
    film = Crossing(
        "far", "film", "10.0.0.3", None, "r", "next", 2, 5000, True, 1500, packets=Packets(destination="10.0.0.0/24")
    )
    border.note([Inlet("r", "air", bytes([1] * 6), False)], [film])
    assert any("10.0.0.0/24" in each.elements for each in border.rules.sets.values())
