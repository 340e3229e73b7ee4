"""Capacity files as people save them."""

import pytest

from airfare.radio.linux.capacity import read_capacity_file


def test_a_capacity_file_may_have_a_byte_order_mark_and_comments_after_its_figures(tmp_path):
    (path := tmp_path / "mbps").write_text("ridge 3\r\nmill 5 # in rain, 2\r\n", "utf-8-sig")
    assert read_capacity_file(path) == {"ridge": 3000, "mill": 5000}


@pytest.mark.parametrize("name", ["a", "r2", "Hill Farm"])
@pytest.mark.parametrize(
    "rest", [" 6,5", " 6.5 Mbps", " 6.5 #wet leaves", ",6.5", " n/a", " -1", " no signal", " ~2", ": 2", " = 2", ""]
)
def test_a_faulty_line_is_reported_and_its_neighbour_does_not_get_the_bare_figure(tmp_path, name, rest):
    (path := tmp_path / "mbps").write_text(f"# by hand\n\n{name}{rest}\n40\n")
    figures = read_capacity_file(path, (faults := []).append)
    assert figures.pop("") == 40_000 and name in figures and not any(figures.values())
    assert len(faults) == 1 and "line 3" in faults[0]


def test_a_capacity_file_in_utf_16_is_reported(tmp_path):
    (path := tmp_path / "mbps").write_text("40\n", "utf-16")
    assert not any(read_capacity_file(path, (faults := []).append).values())
    assert "UTF" in faults[0]


def test_a_comment_in_latin_1_spoils_no_figure(tmp_path):
    (path := tmp_path / "mbps").write_text("# Mühle\nmill 2\n", "latin-1")
    assert read_capacity_file(path) == {"mill": 2000}


def test_a_no_break_space_is_a_space_and_a_faulty_line_leaves_a_shorter_name_its_figure(tmp_path):
    (path := tmp_path / "mbps").write_text("Hill\N{NO-BREAK SPACE}2\nHill Farm no signal\n")
    assert read_capacity_file(path)["Hill"] == 2000
