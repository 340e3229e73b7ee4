"""Judges a record against its scenario. It shares no logic with the protocol, or with the worlds that run it."""

from airfare_lab.audit.verdict import Audit, Verdict, audit, check

__all__ = ["Audit", "Verdict", "audit", "check"]
