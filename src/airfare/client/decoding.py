"""Decodes a relay's answers, which may have values and fields that a later release has added.

One stream's unknown cause must not cost a program its connection, and so its other streams.
"""

from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from airfare.model.stream import Result, State, Why

Answer = TypeVar("Answer")

STAND_INS: dict[type, str] = {State: State.STALLED, Why: Why.BUSY, Result: Result.UNAVAILABLE}
"""For a value that is not known. Any other such value is left out, so that its field has its default."""
_UNKNOWN = object()


def decode(data: bytes | str, shape: type[Answer]) -> Answer:
    """Raises msgspec.DecodeError."""
    try:
        return msgspec.json.decode(data, type=shape)
    except msgspec.ValidationError:
        known = _known_part(msgspec.json.decode(data), _type_info(shape))
        return msgspec.json.decode(msgspec.json.encode(known), type=shape)


_type_info: Callable[[Any], inspect.Type] = cache(inspect.type_info)


def _known_part(value: Any, kind: inspect.Type) -> Any:
    match kind, value:
        case inspect.Metadata(), _:
            return _known_part(value, kind.type)
        case inspect.UnionType(), _ if len(kinds := [each for each in kind.types if each != inspect.NoneType()]) == 1:
            return _known_part(value, kinds[0])
        case inspect.EnumType(), str() if value not in [each.value for each in kind.cls]:
            return STAND_INS.get(kind.cls, _UNKNOWN)
        case inspect.LiteralType(), str() if value not in kind.values:
            return _UNKNOWN
        case inspect.StructType(), dict():
            return _known_fields(value, kind)
        case inspect.DictType(), dict():
            return _without_unknown({key: _known_part(each, kind.value_type) for key, each in value.items()})
        case inspect.CollectionType(), list():
            return [known for each in value if (known := _known_part(each, kind.item_type)) is not _UNKNOWN]
    return value


def _known_fields(value: dict[str, Any], kind: inspect.StructType) -> dict[str, Any]:
    kinds = {field.encode_name: field.type for field in kind.fields}
    known = _without_unknown({name: _known_part(each, kinds[name]) for name, each in value.items() if name in kinds})
    if known.get("state") != value.get("state"):
        known["kbps"] = 0  # What a sender may do in that state is not known.
    return known


def _without_unknown(values: dict[str, Any]) -> dict[str, Any]:
    return {key: each for key, each in values.items() if each is not _UNKNOWN}
