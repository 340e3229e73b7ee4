"""Whole layers in a calm: the streams that compete for air swap claims, and their homes all work out the same deal."""
