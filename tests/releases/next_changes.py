"""The changes of a made-up next release. `next_version.py` copies this file into it, and raises its `FORMAT`.

It makes every kind of change that docs/install.md allows: a new format that this version cannot read, additions to
the old format, and additions to the store.
"""

from msgspec import msgpack
from msgspec.structs import astuple

from airfare.protocol.disk import Disk
from airfare.protocol.encoding import Value, encode
from airfare.protocol.transport.datagram import ROOM
from airfare.protocol.transport.message import CODECS, FORMAT, Codec, Delta, Schema

NEW_KIND = 99


def with_a_new_field(value, fields=None):
    tag = value.__struct_config__.tag
    return [*([] if tag is None else [tag]), *(fields or astuple(value)), "new"]


def with_additions(part):
    if not isinstance(part, Delta):
        return with_a_new_field(part)
    entries = [[NEW_KIND, "new"], *map(with_a_new_field, part.entries)]
    return with_a_new_field(part, [entries if field is part.entries else field for field in astuple(part)])


def encode_old_format(message):
    parts = [[NEW_KIND, "new"], *map(with_additions, message.parts)]
    body = encode([message.to, parts, *astuple(message)[2:], "new"])
    return body if len(body) <= ROOM else encode(message)


def mirrored(body):
    """The new format has the fields of a message in the opposite order."""
    return encode(msgpack.decode(body)[::-1])


def put_with_additions(disk, key, value, put=Disk.put):
    put(disk, key, with_a_new_field(value) if isinstance(value, Value) else value)
    put(disk, "new/key", "new")


CODECS[FORMAT - 1] = Codec(encode_old_format, Schema.decode)
CODECS[FORMAT] = Codec(lambda message: mirrored(encode(message)), lambda schema, body: schema.decode(mirrored(body)))
Disk.put = put_with_additions
