"""No radio is at hand, so pyroute2, which shares no code with our reader, writes what a driver would answer."""

import errno
import socket
import struct

import pytest
from pyroute2.netlink import ctrlmsg
from pyroute2.netlink.nl80211 import NL80211_NAMES, nl80211cmd

from airfare.radio.linux.capacity import InterfaceGauge
from airfare.radio.settings import MAX_CHANNEL, InterfaceSettings

INDEX, FAMILY = 7, 31
MACS = {"oak": bytes.fromhex("020000000001"), "elm": bytes.fromhex("020000000002")}


def nest(prefix, **values):
    return {"attrs": [(f"NL80211_{prefix}_{name.upper()}", value) for name, value in values.items()]}


class Driver:
    """Stands at the kernel's end of a netlink socket."""

    def __init__(self):
        self.mhz = 5180
        self.stations = {"oak": {"expected_throughput": 40_000}, "elm": {"expected_throughput": 12_000}}
        self.survey = None
        self._replies = []

    def send(self, data):
        _, kind, flags, sequence, _ = struct.unpack_from("=IHHII", data)
        question = (nl80211cmd if kind == FAMILY else ctrlmsg)(data)
        question.decode()
        answers = self._answer(question)
        if answers is None:
            self._replies = [struct.pack("=IHHIIi", 20, 2, 0, sequence, 0, -errno.EOPNOTSUPP)]
            return
        messages = [type(question)() for _ in answers]
        for message, answer in zip(messages, answers, strict=True):
            message["attrs"] = answer["attrs"]
            message["header"].update(type=kind, sequence_number=sequence)
            message.encode()
        self._replies = [b"".join(bytes(message.data) for message in messages)]
        if flags & 0x300:
            self._replies.append(struct.pack("=IHHIIi", 20, 3, 0, sequence, 0, 0))

    def recv(self, _):
        return self._replies.pop(0)

    def settimeout(self, _): ...

    def close(self): ...

    def _answer(self, question):
        if question.get_attr("CTRL_ATTR_FAMILY_NAME") == "nl80211":
            return [{"attrs": [("CTRL_ATTR_FAMILY_NAME", "nl80211"), ("CTRL_ATTR_FAMILY_ID", FAMILY)]}]
        assert question.get_attr("NL80211_ATTR_IFINDEX") == INDEX
        if question["cmd"] == NL80211_NAMES["NL80211_CMD_GET_INTERFACE"]:
            return [nest("ATTR", ifindex=INDEX, ifname="wlan0", wiphy_freq=self.mhz)]
        if question["cmd"] == NL80211_NAMES["NL80211_CMD_GET_STATION"]:
            return [
                nest("ATTR", mac=MACS[name].hex(":"), sta_info=nest("STA_INFO", signal=-61, signal_avg=-79, **info))
                for name, info in self.stations.items()
            ]
        assert question["cmd"] == NL80211_NAMES["NL80211_CMD_GET_SURVEY"]
        idle = nest("SURVEY_INFO", frequency=5200, time=10**9, time_busy=10**9, time_tx=0, time_rx=0)
        used = nest("SURVEY_INFO", frequency=self.mhz, noise=161, in_use=True, **(self.survey or {}))
        return self.survey and [nest("ATTR", survey_info=idle), nest("ATTR", survey_info=used)]


@pytest.fixture
def driver(monkeypatch):
    driver = Driver()
    monkeypatch.setattr(socket, "socket", lambda *_: driver)
    return driver


def oak_after(driver, *surveys):
    gauge = InterfaceGauge(InterfaceSettings("wlan0"))
    for now, survey in enumerate(surveys):
        driver.survey = {key: value for key, value in survey.items() if key != "mhz"}
        driver.mhz = survey.get("mhz", driver.mhz)
        kbps = gauge.measure(now, INDEX, MACS)["oak"]
    return kbps


def airtime(time, busy, tx=0, rx=0, **more):
    return {"time": time, "time_busy": busy, "time_tx": tx, "time_rx": rx, **more}


def test_each_station_gets_its_expected_throughput_from_a_driver_with_no_survey(driver):
    assert InterfaceGauge(InterfaceSettings("wlan0")).measure(0, INDEX, MACS) == {"oak": 40_000, "elm": 12_000}


def test_a_driver_that_shows_no_queues_gives_no_counters(driver):
    gauge = InterfaceGauge(InterfaceSettings("wlan0"))
    gauge.measure(0, INDEX, MACS)
    assert gauge.counters == {}


def test_each_stations_mean_signal_is_read(driver):
    gauge = InterfaceGauge(InterfaceSettings("wlan0"))
    gauge.measure(0, INDEX, MACS)
    assert gauge.signals_dbm == dict.fromkeys(MACS.values(), -79)


def test_a_missing_or_zero_estimate_is_unknown(driver):
    driver.stations = {"oak": {"expected_throughput": 0}, "elm": {}}
    assert InterfaceGauge(InterfaceSettings("wlan0")).measure(0, INDEX, MACS) == {}


def test_airtime_that_others_use_is_taken_off_and_our_own_is_not(driver):
    assert oak_after(driver, airtime(5000, 4000), airtime(6000, 4750, tx=300, rx=200)) == 30_000


def test_frames_of_other_networks_count_where_the_driver_tells_them_apart(driver):
    surveys = airtime(0, 0, time_bss_rx=0), airtime(1000, 800, tx=200, rx=600, time_bss_rx=100)
    assert oak_after(driver, *surveys) == 20_000


def test_a_short_burst_and_a_reset_of_the_totals_are_no_fade(driver):
    assert oak_after(driver, airtime(5000, 0), airtime(5100, 100), airtime(50, 50)) == 40_000


def test_a_jammed_channel_is_slow_but_not_down(driver):
    assert oak_after(driver, airtime(0, 0), airtime(1000, 1000)) == 2000


@pytest.mark.parametrize(
    "leap",
    [airtime(2000, 4 * 10**15, tx=10**15), airtime(10**15, 10**15), airtime(2000, 3000), airtime(2000, 900, tx=10**9)],
    ids=["busy time", "all of them", "a little", "our own time"],
)
def test_counters_that_run_faster_than_time_leave_the_last_estimate_standing(driver, leap):
    assert oak_after(driver, airtime(0, 0), airtime(1000, 250), leap) == 30_000
    after = leap | {"time": leap["time"] + 1000, "time_busy": leap["time_busy"] + 500}
    assert oak_after(driver, airtime(0, 0), airtime(1000, 250), leap, after) == 20_000


def test_a_jam_is_forgotten_when_the_driver_gives_only_nonsense_afterwards(driver):
    nonsense = (airtime(1000 * n, 10**12 * n) for n in range(2, 14))
    assert oak_after(driver, airtime(0, 0), airtime(1000, 1000), *nonsense) == 40_000


def test_a_change_of_channel_is_no_fade_and_the_old_channels_jam_is_forgotten(driver):
    assert oak_after(driver, airtime(0, 0), airtime(1000, 0), airtime(2000, 1000, mhz=5500)) == 40_000
    assert oak_after(driver, airtime(0, 0), airtime(1000, 1000), airtime(1500, 1000, mhz=5180)) == 40_000


def test_an_expected_throughput_that_no_radio_has_is_unknown(driver):
    driver.stations = {"oak": {"expected_throughput": 2**32 - 1}}
    assert InterfaceGauge(InterfaceSettings("wlan0")).measure(0, INDEX, MACS) == {}


def test_a_radio_at_any_frequency_or_none_has_a_channel_that_a_beacon_can_carry(driver):
    for driver.mhz in range(0, 72_000, 211):
        gauge = InterfaceGauge(InterfaceSettings("wlan0"))
        gauge.measure(0, INDEX, MACS)
        assert 0 <= gauge.channel <= MAX_CHANNEL


@pytest.mark.parametrize(
    ("mhz", "channel"),
    [(908, 908), (2397, 254), (2412, 1), (2484, 14), (3420, 84), (4920, 184), (5745, 149), (5975, 5), (60480, 2)],
)
def test_the_channel_is_the_radios_own(driver, mhz, channel):
    driver.mhz, gauge = mhz, InterfaceGauge(InterfaceSettings("wlan0"))
    gauge.measure(0, INDEX, MACS)
    assert gauge.channel == channel


def test_the_real_kernel_has_no_estimate_for_loopback():
    gauge = InterfaceGauge(InterfaceSettings("lo"))
    assert (gauge.measure(0, 1, MACS), gauge.channel) == ({}, None)


@pytest.mark.parametrize(
    ("text", "kbps"),
    [
        ("25.5\n", {"oak": 25_500, "elm": 25_500}),
        ("# polled at 20\noak\t8\n30\n", {"oak": 8000, "elm": 30_000}),
        ("oak 0\nelm nan\n-3\ninf\n\x00?", {}),
        ("", {}),
        (None, {}),
    ],
)
def test_a_file_gives_figures_by_neighbour_or_for_all(tmp_path, text, kbps):
    if text is not None:
        (tmp_path / "mbps").write_text(text)
    assert (
        InterfaceGauge(InterfaceSettings("eth0", channel=1, capacity_file=tmp_path / "mbps")).measure(0, 1, MACS)
        == kbps
    )


def test_a_neighbours_zero_in_the_capacity_file_is_unknown_and_not_the_bare_figure(tmp_path):
    (path := tmp_path / "mbps").write_text("ridge 0\n40\n")
    gauge = InterfaceGauge(InterfaceSettings("eth1", channel=149, capacity_file=path, learn=False))
    assert gauge.measure(0, 1, {"ridge": b"r", "farm": b"f"}) == {"farm": 40_000}
