"""Whenever no plan holds, the gate's log says why."""

import asyncio
import resource
from pathlib import Path

import pytest

from airfare.daemon import plans
from airfare.daemon.gate import Setup
from airfare.history.settings import HistorySettings
from tests.radio.linux.plain.chains import GATE
from tests.radio.linux.roofs import wait


@pytest.mark.realtime
def test_a_gate_whose_token_is_rejected_says_so_and_has_a_file_for_each_radio(roofs):
    roofs.wire("a", "b")
    (token := roofs["a"].folder / "token").write_text("t" * 32)
    token.chmod(0o600)
    roofs["a"].configure(f'[api]\ntoken_file = "token"\n{GATE}')
    roofs["a"].start_relay()
    wait(lambda: "is up" in (roofs["a"].folder / "relay.log").read_text(), "the relay")
    token.write_text("u" * 32)
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard))
    try:
        roofs["a"].start_gate()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
    log = roofs["a"].folder / "gate.log"
    wait(lambda: "no household is held to its plan, because its relay rejects it" in log.read_text(), "its complaint")
    assert resource.prlimit(roofs["a"].gate.pid, resource.RLIMIT_NOFILE)[0] >= min(hard, 4096)


def test_a_bug_in_the_gate_inside_a_relay_is_logged_and_that_gate_begins_again(monkeypatch, caplog):
    async def run_gate(*_, **__):
        runs.append(None)
        if len(runs) == 1:
            raise ExceptionGroup("its tasks", [KeyError("a bug")])
        raise asyncio.CancelledError

    runs, setup = [], Setup(None, None, "", None, HistorySettings(days=0), Path("unused"))
    monkeypatch.setattr(plans, "setup_for_plans", lambda _: setup)
    monkeypatch.setattr(plans, "run_until_changed", run_gate)
    monkeypatch.setattr(plans, "RETRY_S", 0)
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(plans.hold_plans(None))
    assert len(runs) == 2 and "no household is held to its plan" in caplog.text
