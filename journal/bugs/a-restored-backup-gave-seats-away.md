# A relay trusted the seats in a backup that it knew to be restored

**Found by** a developer, while tracing [the case of three old images](two-old-images-and-a-seat.md).

**How it showed.** After a power cut, three relays in a row came back from backups of their data folders, and a stream's home was slow to boot. A start took that stream's seat, and then preempted it.

**Cause.** A store notices that its files were restored, and the ledger then gives it no vote. But the seats in it were still taken for all that the relay owed.

**Fix.** Such a relay knows nothing of its seats, as if it had lost its disk. It owes each whole link, unless the relay at the other end remembers more.

**Cost.** After a restore, starts beside that relay can wait for as long as after a lost disk.

**Test.** `test_a_relay_that_knows_its_store_for_a_restored_backup_does_not_trust_the_seats_in_it` in `tests/protocol/test_forgotten_seats.py`.
