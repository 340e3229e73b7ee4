"""Checks a record against its scenario. It shares no logic with the protocol, the simulator or the emulator."""

from airfare_lab.audit.verdict import Audit, Verdict, audit, check

__all__ = ["Audit", "Verdict", "audit", "check"]
