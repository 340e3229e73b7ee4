# A late receipt for a wobble dropped a whole group to its base layers

**Found by** chaos (seed 84102002). A reviewer of the design proposed the fix.

**How it showed.** A link of a nearly full group wobbled by under 1%, and the steward's receipt for the report was late. Utility fell to 31% of the optimum.

**Cause.** A guard waited for the answer to a wobble only for a round trip and 0.2 s, which one lost datagram exceeds. It then took the wobble for an overload, and gave notice.

**Fix.** A steward leaves room for a wobble, so the guard waits until it is answered or has begun to doubt its steward.

**Cost.** If the steward dies during a wobble for which it had left no room, the guard acts only once it doubts the steward.

**Test.** `test_a_late_receipt_for_a_wobble_pins_no_stream` in `tests/lab/chaos/test_saved_runs.py`.
