"""Turns the file of households into households and links. docs/gate.md and docs/tree.md describe its formats.

A fault in our own format is refused, since a person has typed it. LibreQoS's files are written by billing systems, so
whatever LibreQoS puts up with is only noted.
"""

import codecs
import json
import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from ipaddress import ip_network
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from airfare.gate import libreqos
from airfare.gate.libreqos import CONTROL_CHARACTER, MAX_NAME_LENGTH
from airfare.gate.settings import Pool
from airfare.gate.sheet import BadListing as BadListing
from airfare.gate.sheet import Row, place_words, read_sheet
from airfare.model.households import WEIGHTS, ListedHousehold
from airfare.model.notes import Notes
from airfare.model.text import tidy
from airfare.model.tree import StatedLink
from airfare.radio.linux.kernel import Network
from airfare.radio.linux.shaping.pace import PACE_HEADERS

MAX_BYTES = 8 * 2**20
MAX_LISTED = 12_000  # An interface has 16,384 classes for them, which leaves some for uploads.
MAX_PREFIXES = 50_000
CEILINGS_MBPS = 0.1, 20_000


class Contents(NamedTuple):
    households: list[ListedHousehold]
    links: list[StatedLink]
    notes: tuple[str, ...]  # on what was ignored or guessed


class _Span(Struct, frozen=True, order=True, gc=False):
    """A prefix, in a fraction of the memory that `ipaddress` takes. One that contains another sorts before it."""

    version: int
    start: int
    length: int
    owner: int  # its household's number
    row: int
    text: str

    @classmethod
    def of(cls, network: Network, owner: int = 0, row: int = 0) -> "_Span":
        return cls(network.version, int(network.network_address), network.prefixlen, owner, row, str(network))

    def begins_in(self, other: "_Span") -> bool:
        host_bits = (32 if other.version == 4 else 128) - other.length
        return self.version == other.version and self.start >> host_bits == other.start >> host_bits


def parse_listing(
    data: bytes,
    pools: Sequence[Pool] = (),
    own_links: Iterable[str] = (),
    read_network: Callable[[], bytes | None] = lambda: None,
) -> Contents:
    """`read_network` gives the `network.json` beside it, if any. Raises BadListing for the first fault."""
    notes = Notes()
    text = _decoded(data, notes)
    if text.lstrip().startswith("{"):
        is_libreqos, network = True, _network(text, "as LibreQoS's JSON", notes, has_circuits=True)
        rows: Iterable[Row] = map(_row_of, network.circuits)
    else:
        is_libreqos, rows = read_sheet(text)
        beside = read_network() if is_libreqos else None
        place = f"the {libreqos.NETWORK_FILE} beside it"
        network = libreqos.Network() if beside is None else _network(_decoded(beside, notes), place, notes)
    network.by_name = {tidy(name): name for name in own_links} | network.by_name
    reading = _Reading(is_libreqos, network, notes)
    for row in rows:
        reading.add(row)
    for pool in pools:
        reading.fit_to(pool)
    return Contents(reading.households(), list(map(_link_of, network.nodes)), notes.lines())


def _decoded(data: bytes, notes: Notes) -> str:
    """These are the encodings that LibreQoS reads."""
    if len(data) > MAX_BYTES:
        raise BadListing(1, f"the file is larger than {MAX_BYTES // 2**20} MB")
    try:
        return data.decode("utf-16" if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig")
    except UnicodeDecodeError:
        notes.add('Read the text as Windows-1252, since it is not UTF-8. If names look wrong, save it as "CSV UTF-8"')
        return data.decode("cp1252", errors="replace")


def _network(text: str, place: str, notes: Notes, *, has_circuits: bool = False) -> libreqos.Network:
    try:
        document = json.loads(text)
        if half := re.search("[\ud800-\udfff]", text := json.dumps(document, ensure_ascii=False)):
            raise ValueError(f"it has half of a character, in {text[max(half.start() - 30, 0) : half.end()]!a}")
        if has_circuits and not libreqos.is_version_3(document):
            raise ValueError("it has no schema_version. To use a network.json, name the ShapedDevices.csv beside it")
        return libreqos.read_network(document, notes)
    except (ValueError, RecursionError) as error:
        raise BadListing(place, error) from None


def _row_of(circuit: libreqos.Circuit) -> Row:
    plan, name = circuit.plan, tidy(circuit.display_name or circuit.id)
    rates = (plan.ceil_down_mbps, plan.ceil_up_mbps), (plan.commit_down_mbps, plan.commit_up_mbps)
    return Row(f"the circuit {circuit.id!r}", circuit.id, name, circuit.prefixes, *rates, link_ids=(circuit.parent,))


def _link_of(node: libreqos.Node) -> StatedLink:
    """LibreQoS's rates count whole frames, and an operator has tuned them to just under what each link carries."""
    down, up = (mbps and mbps / PACE_HEADERS for mbps in (node.mbps, node.upload_mbps))
    try:
        return msgspec.convert({"name": node.name, "parent": node.parent, "mbps": down, "upload_mbps": up}, StatedLink)
    except msgspec.ValidationError:
        raise BadListing(f"the node {node.name[:50]!r}", _BAD_NAME) from None


_BAD_NAME = f"a name may have {MAX_NAME_LENGTH} characters, and no control characters"


@dataclass
class _Reading:
    is_libreqos: bool
    network: libreqos.Network
    notes: Notes
    _households: list[ListedHousehold] = field(default_factory=list)  # so far without their prefixes
    _circuits: dict[str | int, int] = field(default_factory=dict)  # their numbers
    _places: list[int | str] = field(default_factory=list)  # of the rows
    _spans: list[_Span] = field(default_factory=list)

    def add(self, row: Row) -> None:
        try:
            household, networks = self._household(row), list(map(self._prefix, row.addresses))
        except ValueError as error:
            raise BadListing(row.place, error) from None
        if not (networks or self.is_libreqos):
            raise BadListing(row.place, "it has no prefix")
        number = self._circuits.setdefault(row.circuit or row.place, len(self._households))
        if number == len(self._households):
            self._households.append(household)
        elif replace(household, name=self._households[number].name) != self._households[number]:
            self.notes.add("Took the rates and node of the first row, for circuits whose rows differ", row.circuit)
        self._spans += [_Span.of(network, number, len(self._places)) for network in networks]
        self._places.append(row.place)
        if len(self._households) > MAX_LISTED or len(self._spans) > MAX_PREFIXES:
            raise BadListing(row.place, f"a file may have {MAX_LISTED:,} households and {MAX_PREFIXES:,} prefixes")

    def fit_to(self, pool: Pool) -> None:
        """A listed household takes the place of whole households of a pool, in both their versions of IP."""
        blocks = pool.dual_stack
        for half in pool.halves:
            block = _Span.of(ip_network(half.prefix))
            for span in [each for each in self._spans if each.begins_in(block)]:
                if span.length > half.length:
                    reason = f"{span.text} is only part of a /{half.length} of the gate's pool {block.text}"
                    raise BadListing(self._places[span.row], reason)
                if blocks and (other := blocks.other_prefix(ip_network(span.text))):
                    self._spans.append(_Span.of(other, span.owner, span.row))

    def households(self) -> list[ListedHousehold]:
        """Drops a prefix that lies directly within another of the same household."""
        prefixes: list[list[str]] = [[] for _ in self._households]
        around: list[_Span] = []  # the prefixes that contain the next one, with the longest last
        for span in sorted(self._spans):
            while around and not span.begins_in(around[-1]):
                around.pop()
            if around and around[-1].owner == span.owner:
                continue
            if around and not self.is_libreqos:
                place = place_words(self._places[around[-1].row])
                reason = f"{span.text} overlaps {around[-1].text}, which is another household's on {place}"
                raise BadListing(self._places[span.row], reason)
            if around and around[-1].length == span.length:
                self.notes.add("Gave prefixes that several circuits have to the first of them", span.text)
                continue
            around.append(span)
            prefixes[span.owner].append(span.text)
        found = [replace(each, prefixes=tuple(own)) for each, own in zip(self._households, prefixes, strict=True)]
        for name in (each.name for each in found if not each.prefixes):
            self.notes.add("Left out circuits that have no address of their own, as with RADIUS", name)
        return [each for each in found if each.prefixes]

    def _household(self, row: Row) -> ListedHousehold:
        name = libreqos.shown(row.name) if self.is_libreqos else row.name
        if len(name) > MAX_NAME_LENGTH or CONTROL_CHARACTER.search(name):
            raise ValueError(_BAD_NAME)
        if self.is_libreqos and isinstance(row.place, int) and not all(row.ceilings):
            self.notes.add("Set no ceiling where circuits have a Max that is empty or 0, which LibreQoS refuses", name)
        if row.weight is not None and not WEIGHTS[0] <= row.weight <= WEIGHTS[1]:
            raise ValueError(f"the weight '{row.weight:g}' must be empty, or from {WEIGHTS[0]} to {WEIGHTS[1]}")
        down, up = map(self._ceiling_kbps, row.ceilings)
        least_down, least_up = (1000 * min(mbps or 0, CEILINGS_MBPS[1]) for mbps in row.minimums)
        return ListedHousehold(name, (), down, up, row.weight or 1.0, least_down, least_up, self._link(row))

    def _ceiling_kbps(self, mbps: float | None) -> float | None:
        least, most = CEILINGS_MBPS
        if mbps is not None and not (least <= mbps <= most or self.is_libreqos):
            raise ValueError(f"the ceiling '{mbps:g}' must be empty, or a number from {least} to {most}")
        return 1000 * max(mbps, least) if mbps and mbps <= most else None

    def _link(self, row: Row) -> str | None:
        by_id, by_name = self.network.by_id, self.network.by_name
        if known := next((each for each in row.link_ids if each in by_id), None):
            return by_id[known]
        link = row.link if row.link in by_name else tidy(row.link)
        if link not in by_name and (named := link or "".join(row.link_ids[:1])):
            if not self.is_libreqos:
                raise ValueError(f"the plain link {named[:50]!r} is not in the relay's `radio.plain_links`")
            self.notes.add("Put circuits at the top of the tree, since the network has no such nodes", named)
        return by_name.get(link)

    def _prefix(self, word: str) -> Network:
        try:
            network = ip_network(word, strict=not self.is_libreqos)
        except ValueError as error:
            if "host bits" in str(error):
                raise ValueError(f"{word} must be one address, or the prefix {ip_network(word, False)}") from None
            raise ValueError(f"{word[:50]!r} is not an address, or a prefix such as 10.64.7.0/24") from None
        if word.startswith("255.") and not self.is_libreqos:
            raise ValueError(f"{word} is a netmask. Write the prefix as in 10.64.7.0/24")
        if "%" in word or network.prefixlen == 0:
            raise ValueError(f"{word[:50]!r} cannot be one household's")
        return network
