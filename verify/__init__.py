"""Exhaustive checks of the protocol's safety rules, on small cases. See docs/lab.md."""
