# A reload killed a relay that was starting

**Found by** a tester of the operator's tools.

**How it showed.** SIGHUP in a relay's first second ended it, as when keys are rotated just after a restart.

**Cause.** The handler is installed only once the daemon has been imported and its store opened.

**Fix.** `airfare relay` blocks the signal, and the daemon takes it once it has a handler. It is still fatal while the command line is being parsed, and systemd then starts the relay again with the new keys.

**Test.** `test_a_relay_that_is_told_to_reread_its_keys_while_it_starts_does_so` in `tests/daemon/test_main.py`.
`test_so_does_one_that_is_told_at_once`, for the first 0.2 s, is an expected failure.
