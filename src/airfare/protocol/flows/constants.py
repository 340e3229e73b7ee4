"""The bounds on a relay's table of flows."""

from airfare.model.stream import MAX_STREAMS

MAX_FLOWS = MAX_STREAMS  # a relay with this many flows lets no start in
FLOWS_PER_STREAM = 3  # an admitted stream may need an orphan, the flow that has resumed, and one that it moves to
