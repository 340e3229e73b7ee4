"""Zones: how relays choose stewards, what members and stewards tell each other, and how a steward knows its rivals."""
