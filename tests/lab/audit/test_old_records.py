"""Records of an earlier protocol's bugs, which the audit of that time passed. Each shows one allowance to be gone."""

from pathlib import Path

import pytest

from airfare_lab import record, scenario
from airfare_lab.audit import check

RECORDS = Path(__file__).with_name("records")


@pytest.mark.parametrize(
    ("name", "broken"),
    [
        ("guard-away", {"squeezed", "preemption"}),
        ("fade-elsewhere", {"squeezed", "preemption"}),
        ("bad-air", {"squeezed", "preemption", "overload"}),
        ("prices-dropped", {"prices"}),
    ],
)
def test_the_audit_catches_a_bug_that_it_once_excused(name, broken):
    assert check(scenario.load(RECORDS / f"{name}.json"), record.read(RECORDS / f"{name}.jsonl")).keys() == broken
