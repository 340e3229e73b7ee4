# A pause of the origin lifted an operator's cap

**Found by** a tester of the origin, at `7ae0cc0f`. After 20 s, three of six capped households had a new stream with no cap.

**Cause.** On waking it reviewed its viewers before it read their requests, and took them to have left.

**Fix.** Silence during the origin's own pause does not count.

**Test.** `tests/video/test_interventions.py`.
