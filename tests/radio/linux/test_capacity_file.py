"""Capacity files as people save them."""

from airfare.radio.linux.capacity import read_capacity_file


def test_a_capacity_file_may_have_a_byte_order_mark_and_comments_after_its_figures(tmp_path):
    (path := tmp_path / "mbps").write_text("ridge 3\r\nmill 5 # in rain, 2\r\n", "utf-8-sig")
    assert read_capacity_file(path) == {"ridge": 3000, "mill": 5000}
