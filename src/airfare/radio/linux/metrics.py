"""What the Linux radio adds to `/metrics`."""

from prometheus_client import Counter, Gauge

BAD_BEACONS = Counter("airfare_bad_beacons", "Beacons that were forged, damaged or under another key", ["interface"])
STRAY_DATAGRAMS = Counter(
    "airfare_stray_datagrams", "Datagrams that did not come from a mesh interface's own link, or found no room"
)
UNMEASURED_LINKS = Gauge("airfare_unmeasured_links", "Links that have had no estimate of capacity", ["interface"])
RTS_WANTED = Gauge("airfare_rts_wanted", "1 while the interface's streams meet hidden senders", ["interface"])
RTS_MISSING = Gauge("airfare_rts_missing", "1 while it needs RTS/CTS that the relay cannot turn on", ["interface"])
ENFORCING = Gauge("airfare_enforcing", "1 while the interface's tc rules are in place", ["interface"])
UNENFORCED_STREAMS = Gauge("airfare_unenforced_streams", "Streams from here whose packets cannot be picked out")
