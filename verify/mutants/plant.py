"""Makes mutants: with mutmut's operators, and from the hand-written list in catalogue.toml."""

import re
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from difflib import SequenceMatcher
from pathlib import Path

import libcst
import msgspec
from mutmut.mutation.mutators import mutation_operators

ROOT = Path(__file__).parents[2]
PACKAGE = ROOT / "src" / "airfare"


class Checks(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What has to notice a bug."""

    tests: tuple[str, ...] = ()  # as pytest takes them
    models: tuple[str, ...] = ()  # explored at their quick bounds


class Target(Checks, frozen=True, kw_only=True):
    """A file that gets every mutation. `equivalent` gives, for a mutated line, the reason that it changes nothing."""

    file: str
    equivalent: dict[str, str] = {}


class Planted(Checks, frozen=True, kw_only=True):
    """A bug that is written by hand. `equivalent` is the reason that it changes nothing, if it does not."""

    name: str
    file: str
    old: str
    new: str
    equivalent: str | None = None


class Catalogue(msgspec.Struct, forbid_unknown_fields=True):
    target: list[Target]
    planted: list[Planted]


@dataclass(frozen=True)
class Mutant:
    file: str  # under src/airfare
    line: int
    name: str
    source: str
    checks: Checks
    excuse: str | None = None


def load_catalogue() -> Catalogue:
    return msgspec.convert(tomllib.loads(Path(__file__).with_name("catalogue.toml").read_text()), Catalogue)


def by_hand(bug: Planted) -> Mutant | None:
    """None unless the old text occurs exactly once. It is found however the formatter has broken its lines since."""
    path = PACKAGE / bug.file
    source = path.read_text() if path.exists() else ""
    found = list(re.finditer(r"\s+".join(map(re.escape, bug.old.split())), source))
    if len(found) != 1:
        return None
    begin, end = found[0].span()
    mutated = source[:begin] + bug.new.strip() + source[end:]
    compile(mutated, bug.name, "exec")  # A bug that does not even compile would pass for killed.
    line = source[:begin].count("\n") + 1
    return Mutant(bug.file, line, bug.name, mutated, Checks(tests=bug.tests, models=bug.models), bug.equivalent)


def by_operators(target: Target) -> Iterator[Mutant]:
    """A mutant is named by the text of the lines that it has changed."""
    source = (PACKAGE / target.file).read_text()
    module = libcst.parse_module(source)
    checks = Checks(tests=target.tests, models=target.models)
    for node in _mutable_nodes(module, in_function=False):
        for kind, _, operator in mutation_operators:
            for replacement in operator(node) if isinstance(node, kind) else ():
                mutated = libcst.ensure_type(module.deep_replace(node, replacement), libcst.Module).code
                if _without_strict(mutated) == _without_strict(source):
                    continue
                line, name = _first_difference(source, mutated)
                yield Mutant(target.file, line, name, mutated, checks, target.equivalent.get(name))


def _mutable_nodes(node: libcst.CSTNode, in_function: bool) -> Iterator[libcst.CSTNode]:
    """Those in the bodies of functions. A weaker assertion changes nothing in right code, so assertions are spared."""
    if isinstance(node, libcst.Annotation | libcst.Assert | libcst.Decorator):
        return
    if in_function:
        yield node
    for child in node.children:
        yield from _mutable_nodes(child, in_function or isinstance(node, libcst.FunctionDef))


def _without_strict(source: str) -> str:
    """The `strict` of a `zip` is an assertion too."""
    return re.sub(r", (strict=\w+)?\)", ")", source)


def _first_difference(source: str, mutated: str) -> tuple[int, str]:
    before, after = source.splitlines(), mutated.splitlines()
    opcodes = SequenceMatcher(None, before, after, autojunk=False).get_opcodes()
    _, low, high, new_low, new_high = next(opcode for opcode in opcodes if opcode[0] != "equal")
    lines = after[new_low:new_high] or ["without", *before[low:high]]
    return low + 1, " ".join(" ".join(lines).split())
