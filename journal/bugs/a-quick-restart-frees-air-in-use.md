# A quick restart in mid-path freed air that was still in use

**Found by** a tester of the core, in the check from outside.

**How it showed.** A relay in mid-path was killed, and was back within a second. The next relay raised another stream while the first one's sender still had its rate, so a group was at 150% for 0.5 to 0.7 s.

**Cause.** When a neighbour restarted, its streams were cut down to their seats at once, as they are after a silence. But a silence lasts until the senders have stalled, and a restart need not.
The simulator showed the same at a rival of the restarted relay's own link, seven hops from the home.

**Fix.** Such a stream keeps its reservation until the news of the break can have reached its sender, even if it has come through again meanwhile.
And a relay raises nothing for as long, which is 1.4 s at most, after the restart of a neighbour that had streams on that channel.
A first version always waited 1.4 s, and made a start of chaos run 5 late.

**Cost.** Starts, raises and resumptions beside a restarted relay can take that much longer.

**Tests.** `tests/protocol/test_quick_restarts.py`, and the run `relay-in-mid-path-that-is-back-at-once` of `make outside`.
