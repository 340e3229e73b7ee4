# A light scan blinded the gate to fades

**Found by** a tester of the stated limits, with real packets.

**How it showed.** While 240 unused addresses were sent 20 datagrams a second, a fade was followed after 9 s to over 20 s.

**Cause.** Each scanned address was a witness, and took its turn with those that answer. A round that asks a silent address cannot show a queue.

**Fix.** Addresses that have not answered lately get one round in eight behind a queue, and one in two otherwise.
One in eight at all times was tried first. Households then had no baseline when a link first filled, and two gates shared a link 24 to 73.

**Test.** `gate/test_tree.py::test_addresses_that_are_sent_a_little_and_answer_no_probe_hide_no_fade`.
