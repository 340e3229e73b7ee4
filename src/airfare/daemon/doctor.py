"""Checks that a machine is fit to be a relay, and says how to mend what is not."""

import asyncio
import contextlib
import ctypes
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import msgspec

from airfare.daemon.config import Config, ConfigError, load_config, read_keys, read_token
from airfare.model.status import RelayStatus
from airfare.radio.linux.checks import Finding, Level, advise_rts, check_network
from airfare.radio.settings import LinuxSettings

LEAST_FREE_MB = 50
SLOW_SYNC_S = 0.5
_UNSYNCHRONISED = 5  # TIME_ERROR, of adjtimex(2)


def examine(path: Path) -> Iterator[Finding]:
    try:
        config = load_config(path)
    except ConfigError as error:
        yield Finding(Level.FAIL, "config", f"{path}: {error}", "Compare it with packaging/relay.toml.")
        return
    yield Finding(Level.OK, "config", f"{path} describes the relay {config.name}")
    yield _key(config)
    if isinstance(config.radio, LinuxSettings):
        yield from check_network(config.radio)
    yield _clock()
    yield _disk(config.data_dir)
    yield _daemon(config)
    yield from _hidden_senders(config)


def _key(config: Config) -> Finding:
    path = config.key_file
    try:
        keys = read_keys(path)
    except ConfigError as error:
        return Finding(Level.FAIL, "key", str(error), "Copy the mesh's key from another relay. All use the same one.")
    if path.stat().st_mode & 0o007:
        return Finding(Level.WARN, "key", f"every user can reach {path}", f"chmod 640 {path}")
    return Finding(Level.OK, "key", f"{path} holds {len(keys)}")


def _clock() -> Finding:
    if ctypes.CDLL(None).adjtimex(ctypes.create_string_buffer(512)) == _UNSYNCHRONISED:
        fact = "it is not synchronised, so streams that start here may be ranked out of turn"
        return Finding(Level.WARN, "clock", fact, "Run an NTP client: timedatectl set-ntp true")
    return Finding(Level.OK, "clock", "synchronised")


def _disk(data_dir: Path) -> Finding:
    folder = next(each for each in (data_dir.absolute(), *data_dir.absolute().parents) if each.exists()).resolve()
    try:
        sync_s = _time_a_sync(folder)
    except OSError as error:
        mend = f"Run this as the relay's user, and let that user own {data_dir}."
        return Finding(Level.FAIL, "disk", f"cannot write in {folder}: {error.strerror}", mend)
    free_mb, mend = shutil.disk_usage(folder).free // 10**6, "Point data_dir at another disk."
    if _filesystem(folder) in ("tmpfs", "ramfs"):
        return Finding(Level.FAIL, "disk", f"{folder} is in memory, so a power cut empties it", mend)
    if free_mb < LEAST_FREE_MB:
        return Finding(Level.WARN, "disk", f"only {free_mb} MB are free in {folder}", mend)
    if sync_s > SLOW_SYNC_S:
        return Finding(Level.WARN, "disk", f"a sync takes {sync_s:.1f} s, and starts wait for it", mend)
    return Finding(Level.OK, "disk", f"{folder} has {free_mb:,} MB free, and syncs in {sync_s * 1000:.0f} ms")


def _time_a_sync(folder: Path) -> float:
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        began = time.monotonic()
        file.write(bytes(4096))
        os.fsync(file.fileno())
        return time.monotonic() - began


def _filesystem(folder: Path) -> str:
    mounts = (line.split() for line in Path("/proc/self/mounts").read_text().splitlines())
    kinds = {Path(point): kind for _, point, kind, *_ in mounts}
    return next((kinds[each] for each in (folder, *folder.parents) if each in kinds), "")


def _daemon(config: Config) -> Finding:
    try:
        status = msgspec.json.decode(asyncio.run(_ask_relay(config, "/v1/status")), type=RelayStatus)
    except ConfigError as error:
        return Finding(Level.FAIL, "relay", str(error), "Make a token with `openssl rand -hex 16`.")
    except aiohttp.ClientConnectorError:
        return Finding(Level.WARN, "relay", "it is not running", "systemctl start airfare")
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
        mend = "Restart the relay if its token has changed; otherwise another program has the port."
        return Finding(Level.FAIL, "relay", f"what listens on api.port {config.api.port} gives no status", mend)
    if not status.neighbours:
        mend = "Neighbours need the same key and radio.port, and a firewall that lets that UDP port in over IPv6."
        return Finding(Level.FAIL, "relay", "it hears no other relay", mend)
    if status.unreadable:
        fact = f"it cannot decode {', '.join(status.unreadable)}, and so cannot see what air they take"
        return Finding(Level.FAIL, "relay", fact, "Upgrade whichever of the two runs the older version.")
    if not status.ready:
        mend = "Bring the relays around it back up, or wait for abandon_after_s. It carries others' streams."
        return Finding(Level.WARN, "relay", "it is still catching up from its witnesses", mend)
    return Finding(Level.OK, "relay", f"ready, and hears {', '.join(sorted(status.neighbours))}")


def _hidden_senders(config: Config) -> Iterator[Finding]:
    """Only a relay that is running, and carries streams, can have found them."""
    with contextlib.suppress(ConfigError, aiohttp.ClientError, TimeoutError, ValueError):
        yield from advise_rts(asyncio.run(_ask_relay(config, "/metrics")).decode())


async def _ask_relay(config: Config, path: str) -> bytes:
    token, url = read_token(config.api), f"{config.api.url}{path}"
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    async with aiohttp.request("GET", url, headers=headers, timeout=aiohttp.ClientTimeout(5)) as response:
        response.raise_for_status()
        return await response.read()
