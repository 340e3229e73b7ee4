# `airfare doctor` passed a relay that would not start, or did not shape

**Found by** a tester of the operator's tools.

**How it showed.** With a missing `api.read_token_file`, or an `api.host` that cannot be bound, `doctor` found no failure, and the restart that follows it took the relay down. It also said `ok` of a relay that should shape and could not.
A host such as `10..9.0` ended the relay with a traceback.

**Cause.** `doctor` read only the token that it needs itself, and looked neither at the host nor at the status's `shapes`.

**Fix.** It reads both tokens as the relay does, binds the host, and warns of a relay that does not shape. That is not a failure, since a relay also says so between a change of `observe_only` and its restart. The relay names a malformed host, and exits 2.

**Tests.** `test_settings_with_which_the_relay_will_not_start_are_failures` and `test_a_relay_that_should_shape_and_does_not_is_reported` in `tests/daemon/test_doctor.py`.
