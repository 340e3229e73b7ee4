"""The map of an emulated mesh: `airfare_map`, with controls for faults and viewers, and a video to play."""
