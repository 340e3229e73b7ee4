"""A Wi-Fi driver's stations, its channel and its RTS threshold. The numbers are those of <linux/nl80211.h>."""

import socket
import struct
from collections.abc import Iterable
from contextlib import closing

from msgspec import Struct

from airfare.radio.capacity.readings import Counters
from airfare.radio.channels import USUAL_WIDTH_MHZ, Band
from airfare.radio.linux.netlink import GENERIC, Attributes, Netlink, attribute, attributes, number, u32
from airfare.radio.settings import MAX_CHANNEL

_HEADER = struct.Struct("=BB2x")  # command, version
_CONTROLLER, _GET_FAMILY, _FAMILY_ID, _FAMILY_NAME = 16, 3, 1, 2
_GET_RADIO, _SET_RADIO, _GET_INTERFACE, _GET_STATION, _GET_SURVEY = 1, 2, 5, 17, 50
_INDEX, _MAC, _STATION, _FREQUENCY, _RTS_THRESHOLD, _SURVEY = 3, 6, 21, 38, 64, 84
_WIDTH, _CENTRE = 159, 160
_WIDTHS_MHZ = {2: 40, 3: 80, 4: 80, 5: 160, 6: 5, 7: 10, 8: 1, 9: 2, 10: 4, 11: 8, 12: 16, 13: 320}
_NO_RTS = 2**32 - 1
_TX_BITRATE, _MEAN_SIGNAL, _EXPECTED_KBPS, _PRIORITIES = 8, 13, 27, 31
_BITRATE_100_KBPS = 5
_FAILED, _QUEUE = 4, 6
_BACKLOG, _DROPPED, _DEQUEUED = 2, 4, 10
_VIDEO_PRIORITIES = (1, 2)  # 0 and 1, which nl80211 numbers from 1
_SURVEY_FREQUENCY = 1
_IN_USE, _TIME, _TIME_BUSY, _TIME_RX, _TIME_TX, _TIME_OUR_RX = 3, 4, 5, 7, 8, 11
MOST_KBPS = 100_000_000  # no radio is this fast, so a higher figure is a driver's way to say that it has none
UNKNOWN_CHANNEL = MAX_CHANNEL  # the highest, since a link takes the lower of its two ends' numbers


class Airtime(Struct, frozen=True):
    """Running totals for the channel in use."""

    mhz: int
    total_ms: int
    busy_ms: int
    ours_ms: int  # of the busy time, that of the mesh's own traffic


class InterfaceReading(Struct, frozen=True):
    channel: int | None  # None while the driver does not say
    expected_kbps: dict[bytes, int]  # by MAC address, for the stations that have an estimate
    counters: dict[bytes, Counters]  # likewise, for those whose queues the driver shows
    signals_dbm: dict[bytes, int]  # likewise, the mean strength of their frames
    airtime: Airtime | None
    band: Band | None = None


def read(index: int) -> InterfaceReading | None:
    """None if that is no Wi-Fi interface. Some drivers ask their firmware, so this can block."""
    try:
        with closing(Netlink(GENERIC)) as netlink:
            return _read(netlink, index)
    except OSError:
        return None


def is_wifi(interface: str) -> bool:
    try:
        return read(socket.if_nametoindex(interface)) is not None
    except OSError:
        return False


def rts_threshold(index: int) -> int | None:
    """The interface's radio sends RTS/CTS before longer frames; None if it never does. Raises OSError."""
    with closing(Netlink(GENERIC)) as netlink:
        radio = netlink.get(_family(netlink), _HEADER.pack(_GET_RADIO, 0) + u32(_INDEX, index))
    threshold = number(attributes(radio[_HEADER.size :]), _RTS_THRESHOLD)
    return None if threshold == _NO_RTS else threshold


def set_rts_threshold(index: int, threshold: int | None) -> None:
    """For every interface of that radio. It needs CAP_NET_ADMIN, and raises OSError."""
    order = u32(_INDEX, index) + u32(_RTS_THRESHOLD, _NO_RTS if threshold is None else threshold)
    with closing(Netlink(GENERIC)) as netlink:
        netlink.change(_family(netlink), _HEADER.pack(_SET_RADIO, 0) + order)


def _family(netlink: Netlink) -> int:
    reply = netlink.get(_CONTROLLER, _HEADER.pack(_GET_FAMILY, 1) + attribute(_FAMILY_NAME, b"nl80211\0"))
    return number(attributes(reply[_HEADER.size :]), _FAMILY_ID)


def _read(netlink: Netlink, index: int) -> InterfaceReading:
    family, about = _family(netlink), u32(_INDEX, index)
    interface = netlink.get(family, _HEADER.pack(_GET_INTERFACE, 0) + about)
    stations = _by_mac(netlink.dump(family, _HEADER.pack(_GET_STATION, 0) + about))
    try:
        surveys = netlink.dump(family, _HEADER.pack(_GET_SURVEY, 0) + about)
    except OSError:
        surveys = []  # not every driver keeps one
    claims = {mac: number(station, _EXPECTED_KBPS) for mac, station in stations.items()}
    expected = {mac: kbps for mac, kbps in claims.items() if 0 < kbps <= MOST_KBPS}
    counters = {mac: counted for mac, station in stations.items() if (counted := _counters(station))}
    signals = {mac: dbm for mac, each in stations.items() if (dbm := _signed_byte(each, _MEAN_SIGNAL))}
    tuning = attributes(interface[_HEADER.size :])
    if not (mhz := number(tuning, _FREQUENCY)):
        return InterfaceReading(None, expected, counters, signals, _airtime(surveys))
    band = Band(number(tuning, _CENTRE) or mhz, _WIDTHS_MHZ.get(number(tuning, _WIDTH), USUAL_WIDTH_MHZ))
    return InterfaceReading(_channel(mhz), expected, counters, signals, _airtime(surveys), band)


def _channel(mhz: int) -> int:
    """IEEE 802.11's channel number. Any other frequency gets one too, since having none would make it a wire."""
    if 2312 <= mhz < 2412:  # the amateur channels under 1. As a byte, channel -2 is 254
        return 256 + (mhz - 2407) // 5
    if 2412 <= mhz <= 2484:
        return min((mhz - 2407) // 5, 14)
    if mhz == 5935:
        return 2
    if 3000 <= mhz <= 7125:
        return (mhz - (5950 if mhz >= 5950 else mhz // 1000 * 1000)) // 5
    if 58320 <= mhz <= 71000:
        return (mhz - 56160) // 2160
    return 300 + (mhz - 300) % 699  # 802.11ah's frequencies, such as 908 MHz, stand for themselves


def _by_mac(replies: Iterable[bytes]) -> dict[bytes, Attributes]:
    found = (attributes(reply[_HEADER.size :]) for reply in replies)
    return {each.get(_MAC, b""): _nested(each, _STATION) for each in found}


def _counters(station: Attributes) -> Counters | None:
    """Of the queues that video is marked for. None if the driver keeps its queues out of mac80211's sight."""
    priorities = [_nested(_nested(station, _PRIORITIES), index) for index in _VIDEO_PRIORITIES]
    queues = [_nested(priority, _QUEUE) for priority in priorities]
    if not any(queues):
        return None
    failed = sum(number(priority, _FAILED) for priority in priorities)
    return Counters(
        acked=sum(number(queue, _DEQUEUED) for queue in queues) - failed,
        lost=sum(number(queue, _DROPPED) for queue in queues) + failed,
        backlog=sum(number(queue, _BACKLOG) for queue in queues),
        bitrate_kbps=100 * number(_nested(station, _TX_BITRATE), _BITRATE_100_KBPS),
    )


def _signed_byte(found: Attributes, kind: int) -> int:
    return int.from_bytes(found.get(kind, b"")[:1], signed=True)


def _nested(outer: Attributes, kind: int) -> Attributes:
    return attributes(outer.get(kind, b""))


def _airtime(surveys: Iterable[bytes]) -> Airtime | None:
    """The mesh's own traffic is told apart, because groups already count it.

    A driver that does not say which frames were for our network gets the benefit of the doubt for all it decoded.
    """
    for reply in surveys:
        survey = _nested(attributes(reply[_HEADER.size :]), _SURVEY)
        if {_IN_USE, _TIME, _TIME_BUSY, _TIME_TX, _TIME_RX} <= survey.keys():
            ours = number(survey, _TIME_TX) + number(survey, _TIME_OUR_RX if _TIME_OUR_RX in survey else _TIME_RX)
            return Airtime(number(survey, _SURVEY_FREQUENCY), number(survey, _TIME), number(survey, _TIME_BUSY), ours)
    return None
