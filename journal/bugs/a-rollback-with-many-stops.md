# A home that is rolled back with many stops takes no start

**Found by** a tester of the operator's tools. It is open.

**How it showed.** With 5,000 recent stops, a home that was rolled back to 1.0.0 answered every start with 503, and forgot a stop at each attempt.

**Cause.** Release 1.0.0 has room for 4,096 records, and frees only one for each start.

**Why it is not fixed.** Release 1.0.0 cannot be changed. Keeping to its bound would halve the stops that a home can remember, and so make starts wait at ordinary times to spare a rollback. The changelog says what is lost, and `docs/install.md#upgrading` at `938e6bbb` how to avoid it.

**Test.** `test_release_1_0_0_finds_no_more_stops_than_it_has_room_for` is expected to fail. It shows that more records are left on the disk than 1.0.0 has room for. The 503 itself takes the real 1.0.0.
