"""Runs that still break a promise, whenever the right datagrams are lost."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from airfare_lab.chaos.batch import Trial, replay


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-a-crash-just-after-a-fade.md")
def test_no_start_is_squeezed_in_beside_a_relay_that_crashes_just_after_its_link_has_faded():
    """A seed shows it if it loses the one datagram that tells of the fade before the crash."""
    saved = Path(__file__).with_name("a-crash-just-after-a-fade.trial.json")
    trial = msgspec.json.decode(saved.read_bytes(), type=Trial)
    for seed in [283, 326, 337, *range(95, 128), *range(28, 95)]:
        assert "squeezed" not in replay(replace(trial, scenario=replace(trial.scenario, seed=seed))).broken


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-two-untraced-chaos-runs.md")
@pytest.mark.parametrize(("seed", "promise"), [(27011636, "squeezed")])
def test_a_run_whose_failure_is_not_traced_keeps_its_promise(seed, promise):
    saved = Path(__file__).with_name("untraced") / f"{seed}.trial.json"
    assert promise not in replay(msgspec.json.decode(saved.read_bytes(), type=Trial)).broken
