"""`make hwsim` checks the setting of a Wi-Fi card. Here the loopback interface stands for a bridged radio's cable."""

import asyncio
import time

import pytest
from prometheus_client import generate_latest

from airfare.radio.linux import nl80211
from airfare.radio.linux.checks import advise_rts
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.kernel import Device
from airfare.radio.linux.rts import RtsSwitch
from airfare.radio.neighbourhood import RTS_HOLD_S
from airfare.radio.settings import InterfaceSettings

LOOPBACK = 1


def advised():
    return {finding.subject for finding in advise_rts(generate_latest().decode())}


def test_doctor_advises_rts_for_a_bridged_radio_only_while_it_is_needed():
    switch = RtsSwitch(InterfaceSettings("cable"), observe_only=False)
    switch.apply(0, LOOPBACK, wanted=True)
    assert "cable" in advised()
    switch.apply(1, LOOPBACK, wanted=False)
    assert "cable" not in advised()


@pytest.mark.parametrize("channel", [None, 36])
def test_only_a_radio_needs_rts_although_a_bridge_of_cables_can_have_hidden_senders_too(tmp_path, channel):
    settings = InterfaceSettings("bridge", channel, mbps=10, rts_file=tmp_path / "rts")
    interface = Interface("a", settings, [bytes(32)], observe_only=False)
    interface.note_device(Device(LOOPBACK, True, True, 1500, bytes(6), ()))
    interface.neighbourhood.wants_rts = True
    asyncio.run(interface.measure(time.monotonic()))
    assert (tmp_path / "rts").exists() is (channel is not None)


def test_the_choice_is_written_to_the_operators_file(tmp_path):
    switch = RtsSwitch(InterfaceSettings("tooled", rts_file=tmp_path / "rts"), observe_only=False)
    for wanted, text in (True, "199\n"), (False, "off\n"):
        assert switch.due(0, wanted)
        switch.apply(0, LOOPBACK, wanted)
        assert (tmp_path / "rts").read_text() == text
        assert not switch.due(0, wanted) and "tooled" not in advised()


@pytest.mark.parametrize(("choose_rts", "observe_only"), [(False, False), (True, True)])
def test_nothing_is_changed_if_the_operator_says_no(tmp_path, choose_rts, observe_only):
    settings = InterfaceSettings("untouched", choose_rts=choose_rts, rts_file=tmp_path / "rts")
    RtsSwitch(settings, observe_only).apply(0, LOOPBACK, wanted=True)
    assert not list(tmp_path.iterdir())
    assert "untouched" in advised()


@pytest.mark.parametrize(("found", "expected"), [(None, [199]), (999, [199]), (500, [])])
def test_the_threshold_of_the_last_release_is_replaced_and_an_operators_is_not(monkeypatch, found, expected):
    made = []
    monkeypatch.setattr(nl80211, "rts_threshold", lambda index: found)
    monkeypatch.setattr(nl80211, "set_rts_threshold", lambda index, threshold: made.append(threshold))
    RtsSwitch(InterfaceSettings("card"), observe_only=False).apply(0, LOOPBACK, wanted=True)
    assert made == expected


def test_rts_is_turned_off_again_after_a_restart(tmp_path):
    settings = InterfaceSettings("tooled", rts_file=tmp_path / "rts")
    RtsSwitch(settings, observe_only=False).apply(0, 1, wanted=True)
    restarted, began = RtsSwitch(settings, observe_only=False), time.monotonic()
    for now in range(round(began), round(began + 3 * RTS_HOLD_S)):
        if restarted.due(now, wanted=False):
            restarted.apply(now, 1, wanted=False)
    assert (tmp_path / "rts").read_text() == "off\n"
