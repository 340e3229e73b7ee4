"""The streams that start at a relay: their requests, their paths and their grants."""
