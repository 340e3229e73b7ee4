"""Describes an nftables table, and works out the least that must be changed to get from one description to another.

A transaction is atomic, but a packet that is inside a rule while the kernel commits one is not safe. The old rule's
anonymous sets are emptied under it, so it matches nothing and loses its mark. Named sets outlive the rules that use
them. So whatever changes belongs in a named set, and a chain that can change must have no anonymous one.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from ipaddress import collapse_addresses
from typing import Self, TypeAlias

from msgspec import Struct, field

from airfare.radio.linux.datapath.programs import braced, without_table
from airfare.radio.linux.kernel import Network

MESH = "@mesh"
"""The set of the mesh interfaces' names, in a table that was begun by `Ruleset.for_mesh`."""

ELEMENTS_PER_TRANSACTION = 512
"""While any program listens for changes of rules, the kernel holds a page for each element until it has committed."""


class Chain(Struct, frozen=True):
    rules: Sequence[str]
    hook: str = ""  # such as "input priority 0", for a base chain
    kind: str = "filter"  # or "route", after which a packet from this machine is routed again


class NamedSet(Struct, frozen=True):
    declaration: str
    elements: Mapping[str, str] = {}
    """The values are empty unless it is a map. A large one should be a `Tracked`, which may be changed in place."""

    @classmethod
    def of(cls, key_type: str, keys: Iterable[str]) -> Self:
        return cls(f"type {key_type};", dict.fromkeys(keys, ""))

    @classmethod
    def of_interfaces(cls, names: Iterable[str]) -> Self:
        return cls.of("ifname", (f'"{name}"' for name in names))

    @classmethod
    def of_prefixes(cls, version: int, networks: Iterable[Network]) -> Self:
        prefixes = collapse_addresses(each for each in networks if each.version == version)  # type: ignore[type-var]
        return cls(f"type ipv{version}_addr; flags interval;", {str(each): "" for each in prefixes})

    @property
    def kind(self) -> str:
        return "map" if " : " in self.declaration else "set"


class Ruleset(Struct, frozen=True):
    """A name keeps its hook or its declaration for as long as it is in the table."""

    chains: dict[str, Chain] = field(default_factory=dict)
    sets: dict[str, NamedSet] = field(default_factory=dict)
    inherited: tuple[str, ...] = ()  # chains that an earlier run has left, and that stay as they are

    @classmethod
    def for_mesh(cls, interfaces: Iterable[str]) -> Self:
        return cls(sets={MESH.removeprefix("@"): NamedSet.of_interfaces(interfaces)})

    def __or__(self, other: "Ruleset") -> "Ruleset":
        return Ruleset(self.chains | other.chains, self.sets | other.sets, self.inherited + other.inherited)

    def has_rules_of(self, other: "Ruleset") -> bool:
        """Whether the two differ in nothing but their sets' elements."""
        return self is other or (self.chains == other.chains and self.sets.keys() == other.sets.keys())


def first_bytes(count: int, *, over: bool = False) -> str:
    """The state for a set's element by which it matches its first bytes, or with `over` all later ones.

    `quota` would be plainer, but `nft` cannot read an element with one back, so a saved firewall would not load.
    """
    return f"limit rate {'over ' * over}1 bytes/second burst {count} bytes"


class SetChange(Struct):
    """The elements to delete from a set, and those to add. Each is given for `nft`, and then for netlink."""

    stale: dict[str, bytes] = field(default_factory=dict)
    fresh: dict[str, bytes] = field(default_factory=dict)


Changes: TypeAlias = dict[str, SetChange]  # by set


def in_transactions(changes: Changes, *, deletes_at_once: bool = False) -> list[Changes]:
    """Splits a change that would exhaust a small router's memory. There is always a first part, which may be empty.

    Deletions come first, since a new prefix may overlap an old one, and a key's new value comes with the deletion of
    its old one. Small sets come before large ones, so that the first part has those that many rules depend on.
    """
    parts: list[Changes] = [{name: SetChange() for name in changes}]
    room = ELEMENTS_PER_TRANSACTION

    def part_for(name: str, elements: int) -> SetChange:
        nonlocal room
        if room < elements:
            parts.append({})
            room = ELEMENTS_PER_TRANSACTION
        room -= elements
        return parts[-1].setdefault(name, SetChange())

    small_first = sorted(changes.items(), key=lambda each: len(each[1].fresh))
    additions = {name: {text.partition(" : ")[0]: text for text in change.fresh} for name, change in small_first}
    for name, change in small_first:
        for key, encoded in change.stale.items():
            text = additions[name].pop(key, None)
            part = part_for(name, 0 if deletes_at_once else 2 if text else 1)
            part.stale[key] = encoded
            if text:
                part.fresh[text] = change.fresh[text]
    for name, change in small_first:
        for text in additions[name].values():
            part_for(name, 1).fresh[text] = change.fresh[text]
    return parts


def script(table: str, old: Ruleset | None, new: Ruleset, changes: Mapping[str, SetChange]) -> Iterator[str]:
    """Yields the lines for `nft`. What only `new` has is emptied first, in case an earlier run has left it behind."""
    if old is None and not new.inherited:
        yield from without_table(table)
    old = old or Ruleset()
    rewritten = {name: chain for name, chain in new.chains.items() if old.chains.get(name) != chain}
    gone = old.chains.keys() - new.chains.keys()
    yield f"add table {table}"
    yield from (f"add chain {table} {name}" for name in new.inherited)
    for name in rewritten.keys() - old.chains.keys():
        hook, kind = rewritten[name].hook, rewritten[name].kind
        yield f"add chain {table} {name}" + (f" {{ type {kind} hook {hook}; }}" if hook else "")
    yield from (f"flush chain {table} {name}" for name in [*rewritten, *gone])
    for name, wanted in new.sets.items():
        if name not in old.sets:
            yield f"add {wanted.kind} {table} {name} {{ {wanted.declaration} }}"
            yield f"flush {wanted.kind} {table} {name}"
        if changes[name].stale:
            yield f"delete element {table} {name} {braced(changes[name].stale)}"
        if changes[name].fresh:
            yield f"add element {table} {name} {braced(changes[name].fresh)}"
    yield from (f"add rule {table} {name} {rule}" for name, chain in rewritten.items() for rule in chain.rules)
    yield from (f"delete {each.kind} {table} {name}" for name, each in old.sets.items() if name not in new.sets)
    yield from (f"delete chain {table} {name}" for name in gone)
