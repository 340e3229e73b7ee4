"""Simulates and audits small random meshes, with faults aimed at the worst moments. A seed determines a whole run."""

from airfare_lab.chaos.batch import Outcome, Tally, replay, run, run_many, stage

__all__ = ["Outcome", "Tally", "replay", "run", "run_many", "stage"]
