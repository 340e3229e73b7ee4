"""The classifier's programs keep to what the verifiers of older kernels allow."""

import contextlib

import pytest

from airfare.gate.classifier import STACK, Classifier
from airfare.gate.numbers import Direction

pytestmark = pytest.mark.realtime

SHORT_STORES = {kind | size for kind in (0x62, 0x63) for size in (0x00, 0x08, 0x10)}


@pytest.mark.parametrize("direction", Direction)
@pytest.mark.parametrize("queue_device", [None, 7])
def test_no_short_store_begins_a_word_of_the_stack(direction, queue_device):
    """Linux 6.1 takes it for a spilled pointer, and without CAP_PERFMON refuses the next short store to that word."""
    with contextlib.closing(Classifier()) as classifier:
        program = [each for each in classifier.picking_program(direction, queue_device) if not isinstance(each, str)]
    offsets = [each.offset for each in program if each.code in SHORT_STORES and each.to == STACK]
    assert offsets and all(offset % 8 for offset in offsets)
