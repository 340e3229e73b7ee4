# Recorded beacons kept two relays apart

**Found by** the survey of `60a44b9`.

**How it showed.** A stranger who replayed an old beacon of each of two relays kept them from meeting after a restart.

**The cause.** Until a neighbour had proved itself, only the last token heard under its name was echoed, and that was the recording's.

**The fix.** A beacon also echoes up to 32 of the tokens that gave way, drawn at random. With 200 recordings after each live beacon the two still meet. More delay them in proportion, and thousands a second are a jamming of the channel. The beacon is up to 192 bytes longer meanwhile.

**The test.** `test_recorded_beacons_do_not_keep_a_restarted_relay_from_its_neighbour` in `tests/radio/test_discovery.py`.
