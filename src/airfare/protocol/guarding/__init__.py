"""The streams that cross a relay: their flows from hop to hop, and the guard that allocates their airtime."""
