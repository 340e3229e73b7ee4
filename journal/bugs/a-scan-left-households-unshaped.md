# During a scan, real households went unshaped

**Found by** a tester of the stated limits, with real packets.

**How it showed.** While a pool was scanned at 1,000 addresses a second, one newcomer in ten waited 15 s or more for its share.

**Cause.** An evicted address kept its number for 3 s, although it had no queue to drain. A newcomer that found no number was not tried again until the slow round of route checks.

**Fix.** A household with no classes gives its number back at once, and keeps it when it moves. One that could not be placed is tried again while it has traffic. Freeing the number at the next step was not enough: one of 30 still waited 5 s on a loaded machine.

**Test.** `gate/test_roster.py::test_a_household_for_which_no_number_was_free_is_tried_again_while_it_has_traffic`.
