# Viewers got video with no stream

**Found by** the survey of `60a44b9`.

**How it showed.** While a relay that enforces grants was down, each new viewer got 2.5 Mbps. A household that had watched earlier got a held 200 in
place of the 503 for no path.

**Cause.** The early start did not ask whether the relay was up. A household stayed marked as admitted after its stream had ended.

**Fix.** An early start needs an answer from the relay to a check that was sent after the start was made, and within the last 1.05 s. The mark ends with the stream.

**Cost.** The first video waits for one request to the relay, and up to 0.1 s more. The relay is asked twice a second while a start is undecided, and ten times at most.

**Tests.** The tests of bytes with no stream in `tests/video/test_streams.py`.

The first fix only asked whether the last check had failed, so new viewers still got video for 5 s. A second reader wrote a test for that. It waited 60 s for a 503 that
comes only when the client's patience of 60 s is over, so it now shortens that patience once the relay is dead. It still fails without the fix.

With a real relay killed for 7 s, and the origin told that it shapes, a new viewer got 1 MB before this fix and nothing after it. One whose start was under way got 1 MB, and then 184 kB.
