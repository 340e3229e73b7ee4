"""A mesh of real relay processes on emulated radios. docs/emulator.md describes it."""

from airfare.lab.emulator.control import control_app
from airfare.lab.emulator.driver import Driver
from airfare.lab.emulator.layout import EmulatorError, Layout
from airfare.lab.emulator.mesh import Mesh

__all__ = ["Driver", "EmulatorError", "Layout", "Mesh", "control_app"]
