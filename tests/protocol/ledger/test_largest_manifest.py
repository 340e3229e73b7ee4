import pytest

from airfare.protocol.transport.datagram import ROOM
from airfare.protocol.wire import encode
from airfare.protocol.wire.ledgers import MAX_AWAITED, MAX_BRANCHES, MAX_GAPS, Gap, Manifest

TOO_LONG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-a-gap-was-pushed-out.md")


@pytest.mark.parametrize("name_bytes", [40, pytest.param(64, marks=TOO_LONG)])
def test_a_manifest_with_every_list_full_fits_in_a_datagram(name_bytes):
    """Its replicas and its voters are both changing."""
    names, random, version = ("n" * name_bytes,) * 5, 2**62, (100_000, 2**40)
    gap = Gap(100_000, random, version, version, (random, random), False, version)
    manifest = Manifest(
        *(100_000, version, names[:3], names[:3], False, random, names, names, random),
        *(((100_000, random),) * MAX_BRANCHES, (random,) * MAX_AWAITED, (gap,) * MAX_GAPS),
    )
    assert len(encode(manifest)) <= ROOM
