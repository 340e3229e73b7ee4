"""Runs the real protocol in virtual time. One scenario always gives one record, on any number of cores."""

from airfare_lab.simulator.hazards import Hazards
from airfare_lab.simulator.parallel import simulate
from airfare_lab.simulator.simulation import Simulation

__all__ = ["Hazards", "Simulation", "simulate"]
