# A preempted stream was told `stalled` late

**Found by** the survey of `60a44b9`.

**How it showed.** Under random faults on real relays, seven streams stayed `preempted` for over 3 s on a broken route. Their histories were not kept. In the simulator, a second relay that dies with the news of a break makes it 3.17 s.

**Cause.** Suspicions warn a home of a break before it is declared, but hops sent them only for streams that held airtime.

**Fix.** They are sent for preempted streams too, and their homes pass them on to senders. Whether all seven had this cause is not known.

**Test.** `tests/protocol/test_preempted_on_a_broken_path.py`.

**Cost.** A lost heartbeat costs a preempted stream the same few datagrams as a running one.
