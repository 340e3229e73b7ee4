# A repeated start hid a follower

**Found by** chaos run 26200045.

**How it showed.** In chaos run 26200045, a home came back with an empty disk, cut off from both of its replicas for six minutes. It went on after five, and told the followers of its confirmed streams that those were `unknown`. The streams never came back.

**Cause.** While it recovers, a home keeps the highest version that anyone shows for each stream. A start counts as "never saved", and a follower that shows no version counted as even less.
So a late copy of the start, or a second client's repeat of it, made a followed stream look like a new one, and it was not put in doubt.

**Fix.** A follower with no version outranks a start, since it may have had an `ok`.

**Cost.** A new stream that is followed before its start is answered waits for the absent replicas too.

**Tests.** `test_a_repeat_of_its_start_does_not_hide_that_a_stream_is_followed` in `tests/protocol/ledger/test_dead_replicas.py`, and that run among the past failures.
