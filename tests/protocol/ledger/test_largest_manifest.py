import pytest
from msgspec.structs import replace

from airfare.protocol.constants import MAX_AWAITED, MAX_BRANCHES, MAX_GAPS, MAX_SPANS, MAX_TERMS
from airfare.protocol.ledger.feeds import within_a_datagram
from airfare.protocol.transport.datagram import ROOM
from airfare.protocol.transport.packing import MULTICAST_BYTES
from airfare.protocol.wire import DiskState, Gap, LedgerReport, Manifest, Referral, Term, encode
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import crash, listing, play, restart
from tests.protocol.meshes import link, mesh, start


def largest(name_bytes):
    """Its replicas and its voters are both changing."""
    names, random, version = ("n" * name_bytes,) * 5, 2**52, (100_000, 2**40)
    gap = Gap(100_000, random, version, version, (random, random), False, version)
    terms = tuple(Term(2**32 - n, 99_000 + n, 2**40, True, True, 2**40, random) for n in range(MAX_TERMS))
    return Manifest(
        *(100_000, version, names[:3], names[:3], False, random, names, names, random),
        *(((100_000, random),) * MAX_BRANCHES, (random,) * MAX_AWAITED, (gap,) * MAX_GAPS, terms, 90_000),
    )


@pytest.mark.parametrize("name_bytes", [40, 64])
def test_a_manifest_with_every_list_full_fits_in_a_datagram(name_bytes):
    report = LedgerReport(within_a_datagram(largest(name_bytes)), DiskState.SYNCED)
    assert len(encode(report)) + MULTICAST_BYTES <= ROOM


@pytest.mark.parametrize("name_bytes", [20, 40, 64])
def test_so_does_one_that_has_all_its_spans_and_referrals_too(name_bytes):
    spans = tuple((70_000 + 2000 * n, 71_000 + 2000 * n) for n in range(MAX_SPANS))
    referrals = (Referral(2**52, (100_000, 2**40), 2**32),) * MAX_AWAITED
    sent = within_a_datagram(replace(largest(name_bytes), spans=spans, referrals=referrals))
    assert sent.referrals
    assert len(encode(LedgerReport(sent, DiskState.SYNCED))) + MULTICAST_BYTES <= ROOM


def test_it_loses_nothing_with_names_of_20_bytes_and_only_terms_with_names_of_40():
    assert within_a_datagram(largest(20)) == largest(20)
    assert replace(within_a_datagram(largest(40)), terms=(), unlisted=0) == replace(largest(40), terms=(), unlisted=0)


def test_a_home_whose_neighbours_have_the_longest_names_changes_its_replicas_after_many_recoveries():
    names = [letter * 64 for letter in "abcdefg"]
    links = [link(("h", name), 90 - n) for n, name in enumerate(names)]
    simulation = play(mesh([*links, link("hd", 20)], start(1, "hd"), duration_s=600))
    for t in range(10, 10 + 30 * MAX_TERMS, 30):
        simulation.add(*crash(t, ["h", *names[:2]]), *restart(t + 1, ["h", names[0]]), Restart(t + 20, names[1]))
    simulation.add(Crash(400, names[0]), Crash(420, "h"), Restart(421, "h"))
    assert listing(simulation, 450) == {"s": None}
