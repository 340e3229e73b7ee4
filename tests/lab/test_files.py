"""Scenarios and records, well formed and not."""

import json
import subprocess
import sys
from copy import deepcopy

import pytest

from airfare.model.stream import State
from airfare_lab import record, scenario
from airfare_lab.files import BadFile

EXAMPLE = {
    "format": "airfare-scenario/1",
    "duration_s": 60,
    "comment": "unknown keys are ignored",
    "control": {"hop_delay_ms": 150, "jitter_ms": 20, "loss": 0.01, "duplicate": 0.001},
    "relays": [{"id": "a"}, {"id": "b"}, {"id": "c"}],
    "links": [
        {"a": "a", "b": "b", "channel": 36, "cost": 10, "mbps": [[0, 40.0], [20.0, 16.0]]},
        {"a": "b", "b": "c", "channel": 36, "cost": 10, "mbps": [[0, 30.0]]},
    ],
    "hears": [{"a": "a", "b": "c", "channel": 36, "spans": [[0, 12.5], [30, 60]]}],
    "ladders": {"news": [[500, 55.0], [1000, 70.0]]},
    "events": [
        {"t": 1.0, "do": "start", "stream": "s1", "from": "a", "to": "c", "ladder": "news"},
        {"t": 9.0, "do": "cap", "stream": "s1", "kbps": 2000},
        {"t": 25.0, "do": "crash", "relay": "b"},
        {"t": 28.0, "do": "restart", "relay": "b", "disk": "kept"},
        {"t": 30.0, "do": "partition", "side": ["a"]},
    ],
}


def written(tmp_path, keys=(), value=None):
    data = place = deepcopy(EXAMPLE)
    for key in keys[:-1]:
        place = place[key]
    if keys:
        place[keys[-1]] = value
    (path := tmp_path / "scenario.json").write_text(json.dumps(data))
    return path


@pytest.mark.parametrize("suffix", ["", ".gz"])
def test_files_read_back_as_they_were_written(tmp_path, suffix):
    plan = scenario.load(written(tmp_path))
    lines = [record.Rate(1, "s1", (1, 2), State.ACTIVE, 500, ("a", "b", "c")), record.Thin(2, "s1", "b", None)]
    scenario.save(plan, tmp_path / f"again{suffix}")
    record.write(lines, tmp_path / f"record{suffix}")
    assert scenario.load(tmp_path / f"again{suffix}") == plan
    assert record.read(tmp_path / f"record{suffix}", plan) == lines


@pytest.mark.parametrize(
    ("keys", "value", "field"),
    [
        (["format"], "airfare-scenario/2", "$.format"),
        (["duration_s"], "long", "$.duration_s"),
        (["control", "loss"], 2, "$.control.loss"),
        (["relays", 1, "id"], "a", "$.relays[1].id"),
        (["links", 1, "b"], "z", "$.links[1].b"),
        (["links", 1, "b"], "a", "$.links[1]"),
        (["links", 0, "mbps"], [[1, 5]], "$.links[0].mbps"),
        (["links", 0, "mbps"], [[0, -5]], "$.links[0].mbps[0][1]"),
        (["hears", 0, "spans"], [[5, 1]], "$.hears[0].spans"),
        (["ladders", "news"], [[500, 55], [400, 60]], "$.ladders['news']"),
        (["events", 0, "from"], "z", "$.events[0].from"),
        (["events", 0, "ladder"], "sport", "$.events[0].ladder"),
        (["events", 1, "t"], 0.5, "$.events[1].t"),
        (["events", 1, "stream"], "s2", "$.events[1].stream"),
        (["events", 1, "kbps"], 100, "$.events[1].kbps"),
        (["events", 2, "do"], "explode", "$.events[2].do"),
        (["events", 3, "relay"], "c", "$.events[3].relay"),
        (["events", 4, "side"], ["z"], "$.events[4].side[0]"),
    ],
)
def test_a_malformed_scenario_names_the_field(tmp_path, keys, value, field):
    with pytest.raises(BadFile) as caught:
        scenario.load(written(tmp_path, keys, value))
    assert str(caught.value).endswith(f"at `{field}`")


@pytest.mark.parametrize(
    ("line", "field"),
    [
        ({"ev": "reply", "event": 0}, "`result`"),
        ({"ev": "request", "event": 9}, "$.event"),
        ({"ev": "fault", "event": 0}, "$.event"),
        ({"ev": "prices", "relay": "z", "total": 1}, "$.relay"),
        ({"ev": "rate", "stream": "s1", "version": [1, 1], "state": "active", "kbps": 5, "path": ["a", "c"]}, "$.path"),
    ],
)
def test_a_malformed_record_names_the_line_and_the_field(tmp_path, line, field):
    (path := tmp_path / "record.jsonl").write_text("\n" + json.dumps({"t": 1} | line))
    with pytest.raises(BadFile, match="line 2") as caught:
        record.read(path, scenario.load(written(tmp_path)))
    assert field in str(caught.value)


@pytest.mark.slow
@pytest.mark.parametrize(("name", "content"), [("cut.json", b'{"a'), ("plain.json.gz", b"{}"), ("absent.json", None)])
def test_the_command_answers_an_unusable_file_with_one_line(tmp_path, name, content):
    if content:
        (tmp_path / name).write_bytes(content)
    command = [sys.executable, "-c", "from airfare.cli import main; main()", "simulate", name, "--record", "out"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert (done.returncode, done.stderr.count("\n")) == (2, 1)
    assert name in done.stderr
