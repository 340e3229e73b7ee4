"""Small random meshes, with faults aimed at the worst moments, run in the simulator and audited. A seed is a run."""

from airfare.lab.chaos.batch import Outcome, play, run, run_many

__all__ = ["Outcome", "play", "run", "run_many"]
