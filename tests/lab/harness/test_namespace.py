"""Which failures of `nft list` the harness reads again, with a script in place of nft."""

import subprocess

import pytest

from airfare_lab.harness.namespace import MOST_TORN_LISTINGS, nft_listing

TORN = "nft: netlink_delinearize.c:2345: binop_adjust_one: Assertion failed."
OTHER = "nft: netlink_delinearize.c:2345: expr_postprocess: Assertion failed."
ABORT = "ulimit -c 0; kill -ABRT $$"


def failing_nft(runs, failures, complaint, ending):
    """Adds a byte to `runs` each time, and lists a table once it has failed so many times."""
    fails = f"[ $(wc -c < {runs}) -le {failures} ]"
    return "sh", "-c", f"echo >> {runs}; if {fails}; then echo half; echo '{complaint}' >&2; {ending}; fi; echo table"


@pytest.mark.parametrize("failures", range(1 + MOST_TORN_LISTINGS))
def test_a_torn_listing_is_read_again(tmp_path, failures):
    assert nft_listing(failing_nft(runs := tmp_path / "runs", failures, TORN, ABORT)) == "table\n"
    assert runs.stat().st_size == failures + 1


def test_rules_that_always_fail_that_assertion_are_an_error(tmp_path):
    with pytest.raises(subprocess.CalledProcessError):
        nft_listing(failing_nft(runs := tmp_path / "runs", 99, TORN, ABORT))
    assert runs.stat().st_size == 1 + MOST_TORN_LISTINGS


@pytest.mark.parametrize(("complaint", "ending"), [(OTHER, ABORT), (TORN, "exit 1")], ids=["another abort", "no abort"])
def test_any_other_failure_of_a_listing_is_an_error_at_once_and_is_shown(tmp_path, capsys, complaint, ending):
    with pytest.raises(subprocess.CalledProcessError):
        nft_listing(failing_nft(tmp_path / "runs", 1, complaint, ending))
    assert complaint in capsys.readouterr().err
