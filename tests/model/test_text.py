"""Text files as editors save them."""

import pytest

from airfare.cli.stream import _read_ladder
from airfare.errors import UserError
from airfare_map.cli import _read_token


def test_a_ladder_and_a_token_may_begin_with_a_byte_order_mark(tmp_path):
    (file := tmp_path / "file.json").write_text("[[500, 50]]\r\n", "utf-8-sig")
    assert (_read_ladder(str(file)), _read_token(file)) == (((500, 50),), "[[500, 50]]")


def test_a_file_in_utf_16_is_refused_with_the_cause(tmp_path):
    (file := tmp_path / "token").write_text("a token", "utf-16")
    with pytest.raises(UserError, match="not UTF-8"):
        _read_token(file)
