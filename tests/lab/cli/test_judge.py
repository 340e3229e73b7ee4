import json

import pytest
from typer.testing import CliRunner

from airfare.cli import app
from airfare_lab import record, scenario
from tests.lab.audit.story import Story


@pytest.fixture
def run(tmp_path):
    """Runs a command on a story's two files."""

    def run(command, story, *options):
        played, lines = story.files()
        scenario.save(played, tmp_path / "scenario.json")
        record.write(lines, tmp_path / "record.jsonl.gz")
        files = [tmp_path / "scenario.json", tmp_path / "record.jsonl.gz"]
        return CliRunner().invoke(app, [command, *map(str, [*files, *options])], catch_exceptions=False)

    return run


def story_at(kbps, name="s"):
    story = Story()
    story.start(1, name, "abc", kbps)
    return story


def test_audit_exits_1_on_a_broken_promise_and_says_which(run):
    assert run("audit", story_at(4000)).exit_code == 0
    result = run("audit", story_at(750))
    assert result.exit_code == 1
    assert "s is active at 750 kbps" in result.stdout


def test_audit_prints_json(run):
    verdict = json.loads(run("audit", story_at(4000), "--json").stdout)
    assert (verdict["broken"], verdict["figures"]["picture"]) == ({}, 1)


@pytest.mark.slow
@pytest.mark.parametrize("story", [Story(), story_at(750, "<script>")])
def test_a_report_is_one_file_that_fetches_and_runs_nothing(run, story, tmp_path):
    assert run("report", story, "--out", tmp_path / "report.html").exit_code == 0
    page = (tmp_path / "report.html").read_text()
    assert page.count("<svg") == 6
    assert ("broken promises (base)" in page) == bool(story.events)
    assert not any(outside in page for outside in ("<script", "src=", 'href="http'))


def test_compare_prints_a_row_for_each_policy_and_writes_a_plot(tmp_path):
    played, _ = story_at(4000).files()
    scenario.save(played, tmp_path / "s.json")
    arguments = ["compare", tmp_path / "s.json", "airfare", "equal-shares", "--plot", tmp_path / "p.png", "-j", 1]
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert all(f"| {name}" in result.stdout for name in ("airfare", "equal-shares"))
    assert (tmp_path / "p.png").read_bytes().startswith(b"\x89PNG")
