# After 13 changes of channel, a link never carried a first stream

**Found by** the survey of `60a44b9`.

**How it showed.** Starts over the link were told to ask again until its receiver restarted.

**Cause.** A neighbour may make us create only 28 lanes, and those of old channels are never removed. The lane for flows was then one too many.

**Fix** (`transport/peers.py`). The four topics without a channel are exempt from the bound.

**Tests.** `tests/protocol/transport/test_channels.py`.
