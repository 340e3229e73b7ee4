# A stop was undone by its stream's start

**Found by** the survey of `60a44b9`.

**How it showed.** A stop of a pending start got `ok`, and a retry of the start then ran the stream, with no fault at all. A stop got `unknown` while its start waited for a disk, or was still on its way, and the stream ran too.

**The cause.** A home saved a stop only as a change to a saved stream. Otherwise it remembered a refusal for a second, or nothing.

**The fix.** Every stop is saved before it is answered. If the stream was never admitted, the record has the cause `cancelled`, is not listed, and only refuses starts of that name. A first patch saved only the stop of a pending start, and refused the starts that
were waiting. That left out starts that had been refused or had yet to arrive, and it listed a refused stream.

**The cost.** Such a stop takes a commit. A name that was stopped before it was ever started cannot be used for ten minutes.

**The tests.** The first five in `tests/protocol/test_order_of_requests.py`.
