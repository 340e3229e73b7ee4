"""The relay's eBPF programs keep to what the verifiers of older kernels allow."""

import pytest

from airfare.radio.linux import link_counts
from airfare.radio.linux.ebpf import Register
from airfare.radio.linux.shaping.recall import Maps, noting_program, recalling_program

MAPS = Maps(3, 4, 5)
SHORT_STORES = {kind | size for kind in (0x62, 0x63) for size in (0x00, 0x08, 0x10)}
PROGRAMS = {
    "noting": noting_program(MAPS),
    "recalling": recalling_program(MAPS, entrance=7),
    "recalling in a detour": recalling_program(MAPS, is_detour=True),
    "counting": link_counts.counting_program(3),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_no_short_store_begins_a_word_of_the_stack(name):
    """Linux 6.1 takes it for a spilled pointer, and without CAP_PERFMON refuses the next short store to that word."""
    stores = [each for each in PROGRAMS[name] if not isinstance(each, str) and each.to == Register.STACK]
    assert stores and all(each.offset % 8 for each in stores if each.code in SHORT_STORES)
