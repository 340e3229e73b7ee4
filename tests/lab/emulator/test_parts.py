"""One run on several machines, which here are loopback addresses."""

import subprocess
import time

import pytest

from airfare_lab import record, scenario
from airfare_lab.audit import check
from airfare_lab.emulator.layout import find_ports
from airfare_lab.scenario import Start
from tests.daemon.rooftops import AIRFARE, KEY, airfare
from tests.lab.simulator.probe import chain

pytestmark = [pytest.mark.realtime, pytest.mark.hungry]


def test_the_parts_of_three_machines_merge_into_one_sound_record(tmp_path):
    plan = chain(Start(0, "east", "a", "e", "news"), Start(0, "west", "d", "a", "news"), relays="abcdef", duration_s=8)
    scenario.save(plan, tmp_path / "scenario.json")
    (tmp_path / "key").write_text(KEY)
    command = [AIRFARE, "emulate", "scenario.json", "--hosts", "127.0.0.2,127.0.0.3,127.0.0.4", "--key-file", "key"]
    command += ["--start-at", str(time.time() + 12), "--base-port", str(find_ports(None, range(6), "", ""))]
    machines = [subprocess.Popen([*command, "--index", i, "--record", i], cwd=tmp_path) for i in "012"]
    assert [machine.wait(60) for machine in machines] == [0, 0, 0]
    assert airfare("merge", "scenario.json", *"012", "--record", "whole", cwd=tmp_path).returncode == 0
    lines = record.read(tmp_path / "whole", plan)
    assert check(plan, lines) == {}
    assert {line.stream: line.kbps for line in lines if isinstance(line, record.Rate)} == {"east": 1000, "west": 1000}
