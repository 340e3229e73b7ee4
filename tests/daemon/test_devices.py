"""Two folders count as two disks only if no one disk's death can take both."""

import os
import tempfile
from pathlib import Path

import pytest

from airfare.daemon import devices
from airfare.daemon.devices import shared_disk

PARTITIONS = {"sda1": "sda", "sda2": "sda", "sdb1": "sdb", "sdc1": "sdc"}
STACKED = {"dm-0": ["sda2"], "dm-1": ["dm-0"], "md0": ["sdb1", "sdc1"]}


@pytest.fixture
def elsewhere():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


@pytest.fixture
def sysfs(tmp_path, monkeypatch):
    """Laid out as Documentation/ABI/stable/sysfs-block describes."""
    root = tmp_path / "sys"
    homes = {name: root / "devices" / name for name in (*PARTITIONS.values(), *STACKED)}
    homes |= {name: homes[disk] / name for name, disk in PARTITIONS.items()}
    for folder in *(each / "slaves" for each in homes.values()), root / "class/block", root / "dev/block":
        folder.mkdir(parents=True)
    for name, home in homes.items():
        (root / "class/block" / name).symlink_to(home)
        for lower in STACKED.get(name, ()):
            (home / "slaves" / lower).symlink_to(homes[lower])
    for name in PARTITIONS:
        (homes[name] / "partition").touch()
    monkeypatch.setattr(devices, "SYS", root)
    monkeypatch.setattr(devices, "MOUNTS", tmp_path / "mounts")
    return root


@pytest.mark.parametrize("known_by", ["number", "source"])
@pytest.mark.parametrize(
    ("first", "second", "is_shared"),
    [
        ("sda1", "sda2", True),
        ("sda1", "dm-1", True),
        ("sdc1", "md0", True),
        ("sda1", "sdb1", False),
        ("dm-1", "md0", False),
        ("sda", "sdb", False),
    ],
)
def test_volumes_of_one_disk_are_one_disk(tmp_path, elsewhere, sysfs, known_by, first, second, is_shared):
    lines = []
    for folder, name in (tmp_path.resolve(), first), (elsewhere, second):
        lines.append(f"/dev/{name if known_by == 'source' else 'root'} {folder} ext4 rw 0 0\n")
        if known_by == "number":
            number = folder.stat().st_dev
            (sysfs / f"dev/block/{os.major(number)}:{os.minor(number)}").symlink_to(sysfs / "class/block" / name)
    devices.MOUNTS.write_text("".join(lines))
    assert ("same disk" in (shared_disk(tmp_path / "data", elsewhere / "data") or "")) == is_shared


def test_a_folder_that_lies_in_memory_is_no_disk(tmp_path, elsewhere):
    assert "in memory" in shared_disk(tmp_path, elsewhere / "stick")
    assert "in memory" in shared_disk(elsewhere, tmp_path)


@pytest.mark.xfail(strict=True, reason="a tmpfs that is mounted on the folder itself passes for a disk")
def test_a_tmpfs_is_no_disk_even_where_it_is_mounted_on_the_folder(tmp_path):
    assert shared_disk(tmp_path, Path("/dev/shm"))
