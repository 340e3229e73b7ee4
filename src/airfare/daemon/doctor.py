"""Checks that a machine is fit to be a relay, and says how to mend what is not."""

import asyncio
import contextlib
import ctypes
import errno
import os
import shutil
import socket
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import msgspec

from airfare import __version__
from airfare.daemon.config import (
    DATA_DIR,
    EXAMPLE,
    SERVICE_CONFIG,
    Config,
    ConfigError,
    gate_setup,
    load_config,
    read_keys,
    read_token,
    read_tokens,
)
from airfare.daemon.devices import shared_disk
from airfare.daemon.health import ONE_DISK, unheard
from airfare.daemon.old_bookings import damage_in
from airfare.daemon.permissions import check_permissions
from airfare.daemon.settings import describe, read_listing
from airfare.daemon.setup import service_user
from airfare.daemon.store import is_in_use
from airfare.model.status import RelayStatus
from airfare.radio.linux.checks import advise_rts, check_network
from airfare.radio.linux.findings import Finding, Level
from airfare.radio.linux.plain.checks import check_plain_links
from airfare.radio.settings import LinuxSettings

LEAST_FREE_MB = 50
MOST_STRAYS = 5
SLOW_SYNC_S = 0.5
_UNSYNCHRONISED = 5  # TIME_ERROR, of adjtimex(2)


def examine(path: Path) -> Iterator[Finding]:
    try:
        config = load_config(path)
    except ConfigError as error:
        mend = f"Compare it with {EXAMPLE}." if os.path.lexists(path) else "As root, run: airfare setup"
        yield Finding(Level.FAIL, "config", f"{path}: {error}", mend)
        return
    yield Finding(Level.OK, "config", f"{path} describes the relay {config.name}{_mode(config)}")
    user = service_user() if path.resolve() == SERVICE_CONFIG.resolve() else None
    denied = list(check_permissions(user, path, config)) if user else []
    yield from denied
    if not any(finding.subject == "key" for finding in denied):
        yield _key(config)
    yield from _api_host(config.api.host)
    yield from _gate(config)
    if damage := damage_in(config.data_dirs):
        yield Finding(Level.FAIL, "disk", f"no booking holds, because {damage}")
    if isinstance(config.radio, LinuxSettings):
        pools = config.gate.households if config.gate else ()
        yield from check_network(config.radio, [pool.prefix for pool in pools if not pool.uploads_to])
    yield _clock()
    yield from map(_disk, config.data_dirs)
    if config.second_data_dir and (trouble := shared_disk(*config.data_dirs)):
        yield Finding(Level.FAIL, "disk", trouble, "The relay takes no change until each folder has a disk of its own.")
    yield from _daemon(config)
    yield from _hidden_senders(config)


def _mode(config: Config) -> str:
    observes = isinstance(config.radio, LinuxSettings) and config.radio.observe_only
    return ", which shapes no traffic while observe_only is true" if observes else ""


def _key(config: Config) -> Finding:
    path = config.key_file
    try:
        keys = read_keys(path)
    except ConfigError as error:
        if isinstance(error.__cause__, PermissionError):
            return Finding(Level.FAIL, "key", str(error), "Run this as root, or as the relay's user.")
        return Finding(Level.FAIL, "key", str(error), "Copy the mesh's key from another relay. All use the same one.")
    if path.stat().st_mode & 0o007:
        return Finding(Level.WARN, "key", f"every user can reach {path}", f"chmod 640 {path}")
    return Finding(Level.OK, "key", f"{path} holds {'one key' if len(keys) == 1 else f'{len(keys)} keys'}")


def _api_host(host: str) -> Iterator[Finding]:
    try:
        family, _, _, _, address = socket.getaddrinfo(host or "0.0.0.0", 0, type=socket.SOCK_STREAM)[0]
        with socket.socket(family) as probe:
            probe.bind(address)
    except (OSError, UnicodeError) as error:
        mend = "Set api.host to an address of this machine, or to 0.0.0.0."
        yield Finding(Level.FAIL, "config", f"nothing can listen on api.host {host}: {error}", mend)


def _gate(config: Config) -> Iterator[Finding]:
    try:
        if config.gate:
            gate_setup(config)
        listing = read_listing(config)
        if config.households:
            count = len(listing.households.listed)
            yield Finding(Level.OK, "config", f"{config.households_file} lists {count:,} household{'s' * (count != 1)}")
        yield from (Finding(Level.OK, "config", note) for note in listing.notes)
    except ConfigError as error:
        yield Finding(Level.FAIL, "config", str(error), "See docs/gate.md.")


def _clock() -> Finding:
    if ctypes.CDLL(None).adjtimex(ctypes.create_string_buffer(512)) == _UNSYNCHRONISED:
        fact = "it is not synchronised, so the times in its log may be wrong"
        return Finding(Level.WARN, "clock", fact, "Run an NTP client: timedatectl set-ntp true")
    return Finding(Level.OK, "clock", "synchronised")


def _disk(data_dir: Path) -> Finding:
    folder = next(each for each in (data_dir.absolute(), *data_dir.absolute().parents) if each.exists()).resolve()
    try:
        sync_s = _time_a_sync(folder)
    except OSError as error:
        mend = f"Run this as the relay's user, and let that user own {data_dir}."
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            mend = "Free some space."
        return Finding(Level.FAIL, "disk", f"cannot write in {folder}: {error.strerror}", mend)
    free_mb, mend = shutil.disk_usage(folder).free // 10**6, f"Mount another disk at {data_dir}."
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


def _daemon(config: Config) -> list[Finding]:
    try:
        read_tokens(config.api)
        status = msgspec.json.decode(asyncio.run(_ask_relay(config, "/v1/status")), type=RelayStatus)
    except ConfigError as error:
        return [Finding(Level.FAIL, "relay", str(error), "Make a token with `airfare keygen FILE`.")]
    except aiohttp.ClientConnectorError:
        with contextlib.suppress(OSError):
            if is_in_use(config.data_dir):
                mend = "If api.host or api.port has changed, run `systemctl restart airfare`. Otherwise it is starting."
                return [Finding(Level.FAIL, "relay", f"it is running, but does not listen at {config.api.url}", mend)]
        mend = "systemctl start airfare. If it stops again, `journalctl -u airfare` says why."
        return [Finding(Level.FAIL, "relay", "it is not running", mend)]
    except TimeoutError:
        mend = "The relay may be paused, or short of processor time. If that lasts, run `systemctl restart airfare`."
        return [Finding(Level.FAIL, "relay", f"what listens on api.port {config.api.port} does not answer", mend)]
    except (aiohttp.ClientError, UnicodeError, msgspec.DecodeError):
        mend = "Reload the relay if its token has changed; otherwise another program has the port."
        return [Finding(Level.FAIL, "relay", f"what listens on api.port {config.api.port} gives no status", mend)]
    faults = [*_neighbours(status, config.radio.port), *_readiness(config, status), *_shaping(config, status)]
    if status.trouble and all(fault.level is not Level.FAIL for fault in faults):
        mend = "See docs/troubleshooting.md, under A relay is unhealthy."
        faults.append(Finding(Level.FAIL, "relay", f"its health check fails: {status.trouble}", mend))
    faults += [*_households(status), *_reloading(config, status)]
    ready = Finding(Level.OK, "relay", f"ready, and hears {', '.join(sorted(status.neighbours)) or 'no other relay'}")
    return [*(faults or [ready]), *check_plain_links(status.radio, config.radio.port)]


def _neighbours(status: RelayStatus, port: int) -> Iterator[Finding]:
    """Reports problems with neighbours. It blames the firewall for a silent one only if nothing else explains it."""
    radio = status.radio
    mend = "On the newer of the two: stop airfare, change `name`, empty data_dir, and run `airfare setup --new`."
    for name, hearer in radio.duplicate_names.items():
        fact = f"two relays are named {name}, and {'this one' if hearer == status.name else hearer} hears both"
        if name == hearer:
            fact = f"a neighbour is also named {name}"
        yield Finding(Level.FAIL, "relay", fact, mend)
    for name in sorted(set(status.duplicate_names) - radio.duplicate_names.keys()):
        yield Finding(Level.FAIL, "relay", f"two relays are named {name}, within a few hops of this one", mend)
    if status.stands_by:
        fact = "it carries no streams while the other relay with its name runs"
        yield Finding(Level.FAIL, "relay", fact, "If this one is to replace the other, switch the other off.")
    for interface, refusal in radio.refused.items():
        mend = "If that is a relay of this mesh, give both the same key file, and run `systemctl reload airfare`."
        level = Level.WARN if status.neighbours else Level.FAIL
        yield Finding(level, "relay", f"it drops a beacon on {interface} {refusal}", mend)
    for name in status.unreadable:
        ours = " and ".join(map(str, status.wire_formats))
        fact = f"it cannot understand {name}, which writes wire format {status.formats[name]}; it speaks {ours}"
        mend = "Upgrade whichever of the two runs the older version. Until then, each takes only half of the air."
        yield Finding(Level.FAIL, "relay", fact, mend)

    explained = {*status.unreadable, *radio.duplicate_names, *status.duplicate_names}
    silent = sorted(name for name, alive in status.neighbours.items() if not alive and name not in explained)
    if status.name in explained:
        return
    firewalls = f"the firewalls at both ends let in UDP port {port} over IPv6 and IPv4 (`nft list ruleset`)"
    if silent:
        level = Level.WARN if any(status.neighbours.values()) else Level.FAIL
        mend = f"Check that airfare runs there, and that {firewalls}."
        yield Finding(level, "relay", f"it gets no answer from {', '.join(silent)}", mend)
    elif not (status.neighbours or radio.refused or radio.surveyed_links):
        mend = f"Check that its neighbours run airfare with the same radio.port, and that {firewalls}."
        mend += " If its households are bridged, with no router before them, state them under [[radio.plain_links]]."
        yield Finding(Level.FAIL, "relay", "it hears no other relay", mend)


def _readiness(config: Config, status: RelayStatus) -> Iterator[Finding]:
    if (status.name, status.version) != (config.name, __version__):
        fact = f"it is running as {status.name} with airfare {status.version}, not as {config.name} with {__version__}"
        yield Finding(Level.WARN, "relay", fact, "systemctl restart airfare")
    if status.disk_failing:
        mend = f"See its log. Under systemd, a data_dir outside {DATA_DIR} needs ReadWritePaths= in the unit."
        yield Finding(Level.FAIL, "relay", "it cannot write to its disk, so it takes no start, cap or stop", mend)
    elif not status.ready and any(status.neighbours.values()):
        mend = "Bring the relays around it back up, or see --trust-disk. It carries others' streams."
        yield Finding(Level.WARN, "relay", "it is still catching up from its replicas", mend)
    if status.needs_a_second_disk:
        mend = "Set second_data_dir to a folder on another disk, or accept the risk with `one_disk = true`. Restart it."
        yield Finding(Level.FAIL, "relay", ONE_DISK, mend)
    if status.missing_voters:
        fact = f"it can save no start, cap or stop without {', '.join(status.missing_voters)}"
        yield Finding(Level.WARN, "relay", fact, "Bring them back up. If renamed or gone for good, see --trust-disk.")
    elif status.unread:
        mend = "Bring them back up. If they are gone for good, see --trust-disk."
        yield Finding(Level.WARN, "relay", unheard(status), mend)
    if status.in_doubt:
        fact = f"{len(status.in_doubt)} streams wait for a neighbour that may know of a later stop or cap"
        yield Finding(Level.WARN, "relay", fact, "Bring it back up, or start them anew under other names.")
    if status.salvaged:
        fact = f"a returning neighbour had changes that it lacked, and has applied: {', '.join(status.salvaged)}"
        yield Finding(Level.WARN, "relay", fact, "Check whether this disk and a neighbour's have lost writes.")
    mend = "Stop other work on this machine, or use a faster one."
    if status.most_streams is not None:
        fact = f"its processor is slow, so it refuses starts once {status.most_streams:,} streams cross it"
        yield Finding(Level.WARN, "relay", fact, mend)
    if status.short_of_processor:
        yield Finding(Level.WARN, "relay", "it is short of processor time, and reacts more slowly", mend)


def _shaping(config: Config, status: RelayStatus) -> Iterator[Finding]:
    if not isinstance(config.radio, LinuxSettings) or config.radio.observe_only:
        return
    if not status.shapes:
        mend = (
            "Restart it if observe_only has changed. Otherwise its log says why: it needs nft, CAP_NET_ADMIN, CAP_BPF."
        )
        mend += " Flow offloading must be off."
        yield Finding(Level.WARN, "relay", "it is not shaping streams to their grants", mend)


def _households(status: RelayStatus) -> Iterator[Finding]:
    if gate := status.gate:
        if not gate.running:
            level, mend = Level.FAIL, "systemctl restart airfare-gate"
        elif gate.report.trouble:
            level, mend = Level.WARN, "No plan holds meanwhile. See docs/gate.md, under What it needs."
        else:
            level, mend = Level.WARN, "`airfare radios` tries each radio and says why it fails. See docs/tree.md."
        yield from (Finding(level, "gate", fact, mend) for fact in gate.troubles())
        mend = "Put it on that link in the households' file, and reload. `airfare links` lists all such households."
        yield from (Finding(Level.WARN, "gate", fact, mend) for fact in gate.report.stray_words()[:MOST_STRAYS])


def _reloading(config: Config, status: RelayStatus) -> Iterator[Finding]:
    running = status.settings
    mend = "Mend the file, and run `systemctl reload airfare`." if running.refused else "systemctl restart airfare"
    yield from (Finding(Level.WARN, "relay", fact, mend) for fact in running.troubles())
    with contextlib.suppress(ConfigError):  # Another finding reports that.
        if not running.troubles() and running != describe(config, read_keys(config.key_file), read_listing(config)):
            yield Finding(Level.WARN, "relay", "its files have changed since it read them", "systemctl reload airfare")


def _hidden_senders(config: Config) -> Iterator[Finding]:
    """Reports hidden senders from the relay's metrics. Only a running relay that carries streams can detect them."""
    with contextlib.suppress(ConfigError, aiohttp.ClientError, TimeoutError, ValueError):
        yield from advise_rts(asyncio.run(_ask_relay(config, "/metrics")).decode())


async def _ask_relay(config: Config, path: str) -> bytes:
    token, url = read_token(config.api), f"{config.api.url}{path}"
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    async with aiohttp.request("GET", url, headers=headers, timeout=aiohttp.ClientTimeout(5)) as response:
        response.raise_for_status()
        return await response.read()
