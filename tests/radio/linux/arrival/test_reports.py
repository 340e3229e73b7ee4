import pytest

from airfare.radio.frames import BadFrame
from airfare.radio.linux.arrival.reports import Reports

KEYS, TOKEN, STREAM = [b"k" * 16], b"beacon", b"stream"


def pair():
    return Reports("a", lambda _: False), Reports("b", lambda token: token == TOKEN)


def test_the_packets_of_3000_streams_are_reported_in_frames_that_fit_the_least_mtu():
    (sender, receiver), packets = pair(), {each.to_bytes(6): each + 1 for each in range(3000)}
    for frame in sender.write(KEYS, TOKEN, packets):
        assert len(frame) < 1400
        receiver.hear(KEYS, frame)
    assert receiver.take() == {("a", stream): min(each, 255) for stream, each in packets.items()}
    assert not receiver.take()


def test_a_recording_of_a_report_counts_for_nothing():
    sender, receiver = pair()
    [fresh], [old] = (sender.write(KEYS, token, {STREAM: 9}) for token in (TOKEN, b"former"))
    receiver.hear(KEYS, fresh)
    assert receiver.take() == {("a", STREAM): 9}
    receiver.hear(KEYS, fresh), receiver.hear(KEYS, old)
    assert not receiver.take()


def test_a_report_under_another_key_is_refused():
    sender, receiver = pair()
    with pytest.raises(BadFrame, match="mesh key"):
        receiver.hear(KEYS, *sender.write([b"another mesh key"], TOKEN, {STREAM: 9}))
