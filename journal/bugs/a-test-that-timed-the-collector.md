# A test that timed pytest's garbage collection

**Found by** `make test`, in one run on shared cores.

**How it showed.** One `make test` on six shared cores failed `test_new_screen_names_for_a_long_films_segment_do_not_stop_the_event_loop[time]`. A turn of the origin's event loop took 0.35 s of processor time, against a limit of 0.25 s.

**The cause.** That run was not traced. But the test's longest turn is otherwise 0.005 s, and a full collection takes 0.21 to 0.24 s on a quiet core, in a process that has collected every test.
The same thing made `test_valley.py` fail, and it could strike any test that runs an origin, a relay or a sender inside pytest.

**The fix.** `tests/conftest.py` freezes the heap once the tests are collected. No test's limit has changed, and whatever the code under test allocates is still collected and timed.

**The test.** `tests/test_collector.py`.
