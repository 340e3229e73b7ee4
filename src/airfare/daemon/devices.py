"""Finds the physical disks under a folder, so that two copies are never kept on one."""

import os
from pathlib import Path

SYS, MOUNTS = Path("/sys"), Path("/proc/self/mounts")
IN_MEMORY = "tmpfs", "ramfs"


def shared_disk(folder: Path, second_folder: Path) -> str | None:
    """Returns a message for the operator unless each folder has a disk of its own.

    A folder inside `/run` or `/tmp` may have none. A tmpfs that is mounted on the very folder is no such accident.
    """
    try:
        first, second = _nearest(folder), _nearest(second_folder)
        if first.stat().st_dev == second.stat().st_dev or _disks_under(first) & _disks_under(second):
            return f"second_data_dir {second_folder} is on the same disk as {folder}. Is its own disk mounted?"
        for each in folder, second_folder:
            if _mount_of(_nearest(each))[1] in IN_MEMORY and not each.resolve().is_mount():
                return f"{each} is in memory, so a power cut empties it. Is its own disk mounted?"
    except OSError:
        pass  # The store reports a disk that fails.
    return None


def _nearest(folder: Path) -> Path:
    """Returns the folder, or else the one in which it would be made."""
    folder = Path(os.path.realpath(folder))
    return next(each for each in (folder, *folder.parents) if each.exists())


def _disks_under(folder: Path) -> set[Path]:
    """Btrfs gives its files a device number that belongs to no disk, so the mount's source is tried too."""
    number, source = folder.stat().st_dev, _mount_of(folder)[0]
    devices = [SYS / f"dev/block/{os.major(number)}:{os.minor(number)}"]
    if source.startswith("/dev/"):
        devices.append(SYS / "class/block" / Path(os.path.realpath(source)).name)
    return {disk for device in devices if device.exists() for disk in _whole_disks(device.resolve())}


def _whole_disks(device: Path) -> set[Path]:
    """A partition's folder in sysfs is inside its disk's. LVM, RAID and encryption list their devices as `slaves`."""
    if (device / "partition").exists():
        return _whole_disks(device.parent)
    return {disk for each in device.glob("slaves/*") for disk in _whole_disks(each.resolve())} or {device}


def _mount_of(folder: Path) -> tuple[str, str]:
    """Returns its source and its type of file system."""
    lines = (line.split(" ") for line in os.fsdecode(MOUNTS.read_bytes()).split("\n") if line)
    mounts = {Path(point.replace(r"\040", " ")): (source, kind) for source, point, kind, *_ in lines}
    return next((mounts[each] for each in (folder, *folder.parents) if each in mounts), ("", ""))
