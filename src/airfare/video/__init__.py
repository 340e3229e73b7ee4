"""Real video: the origin that steers players, and the measurement of ladders."""
