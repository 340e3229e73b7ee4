"""Scenarios, the worlds that run them, and the audit that judges them."""
