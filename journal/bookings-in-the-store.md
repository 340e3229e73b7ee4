# Bookings are saved in the store, and judged in one turn

**The problem.** Bookings had their own file and their own way of using two disks, which lost or changed them in five ways. They were also judged against a survey that lagged, so they evicted streams. Each case had a script.

## Saving

| option | verdict |
| --- | --- |
| Give `bookings.json` a checksum, a repair and an undo. | Rejected. It would be a second mirror. |
| Facts in the ledger, which neighbours copy. | Rejected for now. It changes the wire format and the model, and a gateway often has no neighbour. |
| One row for all bookings. | Rejected. 64 bookings on 5,000 links take 7 MB, which each change would rewrite. |
| One row for each booking and each seat. | Chosen. The relay never sees these rows, because it takes an empty disk for a lost one. |

A write that fails may be on one disk, and an undo can fail too. So the change is repeated until it is saved, its answer is 503, and other changes wait. Room is kept for both outcomes meanwhile.

No reading of the clock can prove that a booking has ended. Deleting one that the relay saw end was tried on paper, and fails when the clock is a few hours ahead. So up to 128 are kept. That first brought a new fault: a clock that was set back would have evicted streams for meetings that were over. So the store also records that a booking has given up its room, and it gets that back only while no stream has it. The bookings of a restored or damaged store are treated likewise, since they may have been cancelled.

In a separate file, bookings outlived damage to the store. So a damaged store's bookings that still pass their checksums are kept, and the listing says so if any may be missing. Scanning the raw file for rows was rejected, since free pages hold cancelled bookings.

`bookings.json` is read once. Its bookings and its count of changes are saved in one transaction, and the file is then renamed. Without that count, an old file on a restored disk would bring cancelled bookings back.

## Judging

| option | verdict |
| --- | --- |
| Hold all starts while a booking is judged. | Rejected. It must first wait up to 10 s for those under way, and cannot hold other homes' starts. |
| Keep the room first, and withdraw it if a stream is hurt. | Rejected. The stream is preempted meanwhile. |
| Count undecided starts too, and give the relay the room in the same turn. | Chosen. A start that is about to be refused can then turn a booking away. |

The work that grows with the households, the sources or the other bookings is done in a thread beforehand. The turn itself visits each stream and each link once.

**What it cannot see.** Another home's stream counts while this relay has a flow for it. One whose path has been broken before this relay for longer than its seat is kept is unknown here, as it is to any start.

**The costs.** A booking waits after a restart until the relay knows its streams, and gets 503 if that takes 9 s. A new seat waits for one sync. A link whose prefixes are only partly listed now needs room for every seat.

## What else is kept outside the store

| what | confirmed to anybody? | rule |
| --- | --- | --- |
| seats | yes | Now in the store. A failing disk does not refuse one, since a seat is renewed every 10 s. |
| the origin's caps and stops | yes | The origin syncs its own record. |
| the history | no, but it has no other copy | The manual's backup covers it. |
| the last good households | no | A synced copy of the operator's file. |
| mesh prefixes, senders' MACs, relays across gaps, the map's relays | no | They are learned again. |
| the mark of a new relay | no | It is void in a restored folder. |
