"""Checks that the service's user can access the configured files. `doctor` runs as root, so it must switch user."""

import os
import pwd
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from airfare.daemon.config import Config
from airfare.daemon.store import FILES
from airfare.radio.linux.findings import Finding, Level
from airfare.radio.settings import LinuxSettings

HIDDEN_FOLDERS = "/home", "/root", "/run/user", "/tmp", "/var/tmp"  # by the unit's ProtectHome and PrivateTmp


def check_permissions(user: pwd.struct_passwd, config_file: Path, config: Config) -> Iterator[Finding]:
    for subject, path in _files_read(config_file, config):
        if hidden := next((folder for folder in HIDDEN_FOLDERS if path.resolve().is_relative_to(folder)), None):
            fact = f"the service cannot see {path}, because its unit hides {hidden}"
            yield Finding(Level.FAIL, subject, fact, f"Move it to another folder, such as {config_file.parent}.")
        elif path.exists() and not _may(user, path, os.R_OK):
            folders = [each for each in reversed(path.resolve().parents) if not _may(user, each, os.X_OK)]
            mend = f"chmod a+x {folders[0]}" if folders else f"chgrp {user.pw_name} {path}; chmod 640 {path}"
            yield Finding(Level.FAIL, subject, f"the service's user, {user.pw_name}, cannot read {path}", mend)
    for folder, path in ((each, each / name) for each in config.data_dirs for name in ("", *FILES)):
        if path.exists() and not _may(user, path, os.R_OK | os.W_OK):
            fact = f"the service's user, {user.pw_name}, cannot write to {path}"
            yield Finding(Level.FAIL, "disk", fact, f"chown -R {user.pw_name}: {folder}")
            break


def _files_read(config_file: Path, config: Config) -> list[tuple[str, Path]]:
    files = [("config", config_file), ("key", config.key_file)]
    files += [("token", path) for path in (config.api.token_file, config.api.read_token_file) if path]
    files += [("config", config.households_file)] if config.households_file else []
    for radio in config.gate.radios if config.gate else ():
        files += [("radios", path) for path in (radio.credentials_file, radio.ca_file) if path]
    if isinstance(config.radio, LinuxSettings):
        files += [(each.name, each.capacity_file) for each in config.radio.interfaces if each.capacity_file]
    return list(dict.fromkeys(files))


def _may(user: pwd.struct_passwd, path: Path, mode: int) -> bool:
    with _acting_as(user):
        return os.access(path, mode, effective_ids=True)


@contextmanager
def _acting_as(user: pwd.struct_passwd) -> Iterator[None]:
    groups, group = os.getgroups(), os.getegid()
    os.initgroups(user.pw_name, user.pw_gid)
    os.setegid(user.pw_gid)
    os.seteuid(user.pw_uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(group)
        os.setgroups(groups)
