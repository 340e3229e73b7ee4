# Seats that nobody knows of

**The problem.** A start must never take another stream's seat, so airtime that is in doubt must not count as free. Four cases were known in which it did. We asked of each whether any relay has a sign of the doubt. None of the rejected rules was built.

| case | the sign | what we did |
| --- | --- | --- |
| Relays come back from backups of their data folders. | Each store notices the restore. | [Mended](bugs/a-restored-backup-gave-seats-away.md). |
| Three relays in a row come back from images of their whole disks, and the home is still off. | Only that a neighbour is off. | It is open. |
| A rival came into range while the start's relay was off, and died before that was back. | None. No radio has heard the two together since the stream began. | It is open. |
| A live rival has sent no datagram and no beacon that arrived for 23 s. | The same as for a dead one. | It is open. |

**What waiting would take.**

- For the second case, every start would wait until the debts lapse whenever any neighbour stays off after a power cut. That is over the 10 s of an answer, and `test_a_start_is_admitted_in_time_although_a_relay_that_sent_no_stream_stays_off_after_a_power_cut` forbids it. [Trusting no disk at all](bugs/what-waiting-would-cost.md) was measured earlier.
- For the third, every start would wait for over 10 s after any restart of a relay on its route, since the rival need never have been heard before.
- For the fourth, a dead relay's last seats would keep starts out for ever.

Each of those turns a wrong answer after several rare faults into a late or wrong answer after one ordinary fault, so we left them.

**Tests.** The second and third are expected failures in `tests/protocol/test_forgotten_seats.py` and `tests/protocol/test_reopening.py`.
