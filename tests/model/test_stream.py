import msgspec
import pytest

from airfare.model.stream import MAX_NAME_BYTES, Stream

SOUND = {"name": "x" * MAX_NAME_BYTES, "to": "a b/c", "ladder": [[500, 50], [750.5, 60]], "asked_at": 0}


def test_a_stream_keeps_its_rates_as_they_were_written():
    stream = msgspec.convert(SOUND, Stream)
    assert msgspec.json.encode([kbps for kbps, _ in stream.ladder]) == b"[500,750.5]"


@pytest.mark.parametrize(
    ("field", "value"),
    [
        *(("name", name) for name in ["", " x", "x ", "x\n", "\N{SNOWMAN}", "x" * (MAX_NAME_BYTES + 1)]),
        ("to", ""),
        ("asked_at", float("nan")),
        ("priority", 2**31),
        ("weight", 0),
        ("port", 0),
        ("asked_from", 'fe80::1%"}drop;#'),
        ("ladder", [[500, 50], [400, 60]]),
    ],
)
def test_a_stream_that_would_not_travel_is_refused_with_its_field(field, value):
    with pytest.raises(msgspec.ValidationError, match=field):
        msgspec.convert(SOUND | {field: value}, Stream)


def test_a_retry_may_come_from_elsewhere_and_after_an_older_release_has_dropped_the_source():
    first = msgspec.convert(SOUND | {"port": 5004, "source": "10.0.0.1", "asked_from": "::1"}, Stream)
    retry = msgspec.structs.replace(first, asked_at=9, asked_from="10.0.0.9")
    assert first.is_asked_again_by(retry) and first.without_sender().is_asked_again_by(retry)
    assert not first.is_asked_again_by(msgspec.structs.replace(retry, source="10.0.0.2"))
