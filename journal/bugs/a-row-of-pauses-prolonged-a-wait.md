# A row of pauses prolonged a wait after it had ended

**Found by** a reviewer of awake time.

**How it showed.** A recovering home was paused a hundred times, with 0.1 s between the pauses. Afterwards it waited 190 s longer than `abandon_after_s`.

**The cause.** Each pause set awake time back by 2 s, even if the last one's 2 s had not yet been made up.

**The fix.** A pause sets it back only by as much as has passed since the last, and by 2 s at most. It costs nothing.

**Test.** `test_a_long_row_of_pauses_does_not_prolong_the_wait_that_is_left_after_it`, in `tests/protocol/ledger/test_pauses.py`.
