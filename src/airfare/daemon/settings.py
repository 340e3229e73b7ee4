"""The settings that a relay has in force, and how it reads them again. A bad file changes nothing."""

import asyncio
import hashlib
import logging
import os
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from ipaddress import IPv4Address, IPv6Address, ip_network
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from airfare.daemon.config import Config, ConfigError, Tokens, load_config, read_keys, read_tokens
from airfare.daemon.files import replace_durably
from airfare.gate.libreqos import NETWORK_FILE
from airfare.gate.listing import MAX_BYTES, BadListing, Contents, parse_listing
from airfare.gate.settings import OTHERS
from airfare.model.households import Households, ListedHousehold
from airfare.model.status import SettingsStatus
from airfare.model.tree import StatedTree
from airfare.radio.settings import LinuxSettings

LAST_GOOD_FILE, LAST_GOOD_NETWORK = "last-good-households.csv", "last-good-network.json"  # in the data directory
KEY_ROUNDS = 10_000
REMEMBERED_ADDRESSES = 4096  # Each scrape of the metrics asks for the household of every stream.

log = logging.getLogger(__name__)


class Listing(Struct, frozen=True):
    households: Households
    digest: str  # It changes with the households and the stated links.
    notes: tuple[str, ...] = ()  # on what the files have that was ignored or guessed


class Settings:
    def __init__(self, config: Config, path: Path | None = None) -> None:
        """Raises ConfigError. Without a `path`, a reload reads only the files that the configuration names."""
        self.config, self._path = config, path
        self.keys, self.tokens = read_keys(config.key_file), read_tokens(config.api)
        self.reload_wanted = asyncio.Event()
        self.household_at = lru_cache(REMEMBERED_ADDRESSES)(self._household_at)
        self._refused: list[str] = []
        self._needs_restart: tuple[str, ...] = ()
        try:
            self.listing = _accept_listing(config)
        except ConfigError as error:  # A power cut must not turn a refused edit into an outage.
            if not (copy := config.data_dir / LAST_GOOD_FILE).exists():
                raise
            self.listing = _last_good_listing(config, copy)
            self._refuse(error, "households")

    @property
    def households(self) -> Households:
        return self.listing.households

    def _household_at(self, address: IPv4Address | IPv6Address) -> ListedHousehold:
        """One that is not listed is named by its prefix in the gate's pool, or else by the address itself."""
        gate = self.config.gate
        if known := self.households.at(address) or (gate and gate.household_at(address)):
            return known
        if gate and address.version == 6 and (other := OTHERS.household_at(address)):  # as the gate counts it
            return other
        own = ip_network(address.packed)
        return ListedHousehold(str(own.network_address), (str(own),))

    @property
    def status(self) -> SettingsStatus:
        return replace(
            describe(self.config, self.keys, self.listing),
            refused=tuple(self._refused),
            needs_restart=self._needs_restart,
        )

    async def keep_reloading(self, apply: Callable[[], None]) -> None:
        """The keys are read by themselves, so that a fault in another file cannot keep a stolen key in use."""
        while await self.reload_wanted.wait():
            self.reload_wanted.clear()
            try:
                wanted, self.config, self.tokens, self.listing = await asyncio.to_thread(self._read)
                self._refused, self._needs_restart = [], tuple(_differences(self.config, wanted))
            except ConfigError as error:
                self._refused = []
                self._refuse(error, "settings and households")
            try:
                self.keys = read_keys(self.config.key_file)
            except ConfigError as error:
                self._refuse(error, "keys")
            logging.getLogger().setLevel(self.config.log_level.upper())
            self.household_at.cache_clear()
            apply()
            if self._needs_restart:
                log.warning("these changes wait for a restart: %s", ", ".join(self._needs_restart))
            if not self._refused:
                log.info("read %d keys, %d households and the settings", len(self.keys), len(self.households.listed))

    def _read(self) -> tuple[Config, Config, Tokens, Listing]:
        try:
            wanted = load_config(self._path) if self._path else self.config
        except ConfigError as error:
            raise ConfigError(f"{self._path}: {error}") from error
        config = without_a_restart(self.config, wanted)
        return wanted, config, read_tokens(config.api), _accept_listing(config)

    def _refuse(self, error: ConfigError, what: str) -> None:
        log.error("%s; the old %s stay in use", error, what)
        self._refused.append(str(error))


def describe(config: Config, keys: Sequence[bytes], listing: Listing) -> SettingsStatus:
    common, own = _fingerprints(msgspec.json.encode(config, enc_hook=lambda path: Path(path).name), listing.digest)
    listed = len(listing.households.listed)
    return SettingsStatus(tuple(map(key_fingerprint, keys)), common, own, listed, listing.digest)


@lru_cache(maxsize=8)
def key_fingerprint(key: bytes) -> str:
    """It has only 16 bits, so it cannot confirm a guess, and testing a guess against it is slow."""
    return hashlib.pbkdf2_hmac("sha256", key, b"airfare key fingerprint", KEY_ROUNDS, 2).hex()


@lru_cache(maxsize=1)
def _fingerprints(config: bytes, households: str) -> tuple[str, str]:
    """Of the settings that a mesh's relays usually have in common, and of the rest. Neither covers a secret."""
    common = msgspec.json.decode(config)
    own = [common.pop(key) for key in ("name", "location", "gate", "households", "second_data_dir", "one_disk")]
    own += [common["api"].pop("host"), common.pop("history")]
    own += [common["radio"].pop(key, None) for key in ("interfaces", "peers", "mesh_prefixes", "plain_links")]
    return _digest(common)[:6], _digest([own, households])[:6]


def _digest(value: object) -> str:
    return hashlib.sha256(msgspec.json.encode(value)).hexdigest()[:16]


def read_listing(config: Config, copy: Path | None = None) -> Listing:
    return _parse(config, copy or config.households_file)[0]


def _last_good_listing(config: Config, copy: Path) -> Listing:
    try:
        return read_listing(config, copy)
    except ConfigError:  # The refused edit was a pool that these households do not fit.
        return read_listing(replace(config, gate=None), copy)


def _accept_listing(config: Config) -> Listing:
    listing, files = _parse(config, config.households_file)
    for note in listing.notes:
        log.warning("%s: %s", config.households_file, note)
    for name in LAST_GOOD_NETWORK, LAST_GOOD_FILE:
        try:
            _keep(config.data_dir / name, data := files.get(name))
        except OSError as error:
            log.log(logging.WARNING if data else logging.DEBUG, "cannot keep a copy of the households: %s", error)
    return listing


def _keep(copy: Path, data: bytes | None) -> None:
    if not data:
        copy.unlink(missing_ok=True)
    elif not copy.exists() or copy.read_bytes() != data:
        replace_durably(copy, data)


def _read(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(MAX_BYTES + 1)
    except OSError as error:
        raise ConfigError(f"households.file: cannot read {path}: {error.strerror}") from error


def _parse(config: Config, path: Path | None) -> tuple[Listing, dict[str, bytes]]:
    """Also returns the files that it has read, by the names of their copies."""
    own_links = config.radio.plain_links if isinstance(config.radio, LinuxSettings) else ()
    files, contents = dict[str, bytes](), Contents([], [], ())

    def read_network() -> bytes | None:
        assert path
        beside = path.with_name(LAST_GOOD_NETWORK if path.name == LAST_GOOD_FILE else NETWORK_FILE)
        if os.path.lexists(beside):
            files[LAST_GOOD_NETWORK] = _read(beside)
        return files.get(LAST_GOOD_NETWORK)

    try:
        if path:
            data = files[LAST_GOOD_FILE] = _read(path)
            contents = parse_listing(data, config.pools, (each.name for each in own_links), read_network)
        tree = StatedTree.of(contents.links, own_links, config.name)
        households, everything = Households(contents.households, tree), [*contents.households, *tree.links.values()]
        digest = _digest(everything) if everything else ""
    except BadListing as error:
        raise ConfigError(f"{path}, {error}") from error
    except (ConfigError, ValueError) as error:
        raise ConfigError(str(error)) from error
    except Exception as error:  # Another program writes this file, and no content of it may end the relay.
        raise ConfigError(f"{path} cannot be understood: {error!r}") from error
    for radio in config.gate.radios if config.gate else ():
        if radio.link not in tree.links:
            contents = contents._replace(notes=(*contents.notes, f"No link is named {radio.link!r}, as a radio's is."))
    return Listing(households, digest, contents.notes), files


def without_a_restart(running: Config, wanted: Config) -> Config:
    """Returns what can be in force in a running relay. A setting that is not named here needs a restart."""
    radio = running.radio
    if isinstance(radio, LinuxSettings) and isinstance(wanted.radio, LinuxSettings):
        by_name = {each.name: each for each in wanted.radio.interfaces}
        interfaces = tuple(by_name.get(each.name, each) for each in radio.interfaces)
        radio = replace(
            radio, interfaces=interfaces, mesh_prefixes=wanted.radio.mesh_prefixes, plain_links=wanted.radio.plain_links
        )
    return replace(
        running,
        key_file=wanted.key_file,
        location=wanted.location,
        log_level=wanted.log_level,
        gate=wanted.gate,
        history=wanted.history,
        households=wanted.households,
        api=replace(wanted.api, host=running.api.host, port=running.api.port),
        radio=radio,
    )


def _differences(running: object, wanted: object, key: str = "") -> Iterator[str]:
    if isinstance(running, Struct) and type(running) is type(wanted):
        for name in running.__struct_fields__:
            yield from _differences(getattr(running, name), getattr(wanted, name), f"{key}.{name}".lstrip("."))
    elif running != wanted:
        yield key
