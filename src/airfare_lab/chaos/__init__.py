"""Small random meshes, with faults aimed at the worst moments, run in the simulator and audited. A seed is a run."""

from airfare_lab.chaos.batch import Outcome, Tally, replay, run, run_many, stage

__all__ = ["Outcome", "Tally", "replay", "run", "run_many", "stage"]
