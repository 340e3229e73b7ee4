# A start that fitted was refused beside a neighbour that had long been starved

**Found by** `make test`, after other changes had shifted a simulated run.

**How it showed.** With 60 relays that take 8 ms for every event, a start was refused as `unreachable`, although its route was whole and its groups were 4% full.

**Cause.** A neighbour that is short of processor time gets a start told to ask again, and not refused, but only for 10 s from when it was declared down. This one stayed down for 13 s, although its datagrams kept coming and said that it was behind.

**Fix.** The 10 s also count from the last such datagram.

**Cost.** If a starved neighbour really cannot hear us, a start toward it waits until it has caught up.

**Tests.** `test_relays_that_take_8_ms_for_every_event_refuse_no_start_that_fits_and_admit_none_that_does_not`, and its twin in `tests/protocol/test_slow_relays.py`.
