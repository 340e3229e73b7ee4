# A stranger with no token could take a relay's whole processor

**Found by** the survey of `60a44b9`.

**How it showed.** 4,000 packets of one byte in each second filled a core, and stalled the stream of a relay with a quarter of one.

**Cause.** The server searched up to 16 KiB for the end of the headers again after every byte. A stranger could also finish 1,024 requests in one turn of the loop, and `/healthz` builds the relay's status for each.

**Fix** (`serving.py`). Only new bytes are searched. A turn of the loop takes up 64 untrusted requests, and strangers' requests together get a fifth of the loop's time.

**Cost.** In such a flood, a real monitor's `/healthz` waits its turn, for 2 s or more.

**Tests.** `test_one_byte_from_a_stranger…` in `tests/daemon/test_strangers.py`, and `test_strangers_who_all_finish…` in `tests/test_serving_under_load.py`.
