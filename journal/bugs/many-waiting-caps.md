# Thousands of waiting caps are answered late

**Found by** the check from outside.

**How it showed.** In the run `more-requests-than-a-relay-takes`, 8,192 caps for one stream waited for a dead replica. The last had its 503 after 35 s, and not 10.

**The cause.** Each new request makes the home go through all that wait for the same stream, so the work grows with the square of their number.

**The fix.** A cap that changes nothing while a commit is under way only joins those that wait. That costs nothing.

**The test.** `tests/protocol/test_many_waiting_caps.py`.
