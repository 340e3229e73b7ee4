# Replayed polls were answered

**Found by** the survey of `60a44b9`.

**How it showed.** A stranger who replayed recorded polls made a relay send five times as much as it did itself.

**Cause.** A relay must answer polls from an epoch that it has not verified, or two relays could never verify each other. It remembered only the last 64.

**Tried.** A limit of 16 answers a second for each neighbour. Recordings then used up the answers, and kept a restarted relay from its neighbour for as long as they were played.

**Fix** (`transport/handshake.py`). For each unverified epoch, a relay answers only polls with a higher number than the last, at most every 30 ms. So a recording is answered once, and takes nothing from the live epoch.

**Tests.** The last two in `tests/protocol/transport/test_floods.py`.
