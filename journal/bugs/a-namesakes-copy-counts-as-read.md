# A neighbour's copy counted as read once its namesake's was

**Found by:** not recorded.

**How it showed.** A home had [two neighbours whose names have one hash](two-names-with-one-hash.md). After a power cut, only one of them had a confirmed stop and a confirmed cap, and it came back last.
The home overwrote its copy without reading it. The stopped stream ran on, the cap was lost, and a start that had been stopped was admitted.

**The cause.** To save room, a ledger lists the neighbours that it has yet to read by a hash of their names. That was the 32-bit tag, which was safe only while a namesake could not be a neighbour.

**The fix.** The ledger uses a hash of 53 bits (`wire.name_hash`). In a mesh of 600 relays, the chance that any two names share it is 1 in 50 billion. The names themselves would not fit in a datagram.

**The tests** are in `tests/protocol/ledger/test_namesakes.py`.

**What it cost.** Four more bytes for each neighbour that is unread. Release 1.0.0 has none of these lists.
