# A fade that came during a raise got past the guard

**Found by** a tester of the record of requests, on real processes.

**How it showed.** The last of seven hops of 150 ms lost 60% of its capacity just after a sender had been told to rise to 8 Mbps. With a steward three hops away, the overload lasted 2.15 s and the backlog reached 0.6 s. With a dead one they were 2.5 s and 0.76 s.

**The cause.** The guard judged a fall once, by what senders were last known to send. News of a raise needs a round trip to the home, so the fall seemed harmless, and nothing looked at it again.

**The fix.** The guard counts the layers that it has promised, asks its steward to settle every deep fall that a raise could make harmful, and judges an unsettled fall again whenever a flow rises.
A guard beyond the stream's contact is not told of reservations. In such a fall it forwards no more than it knows of, and holds the sender to that when time runs out.

Of 84 simulated timings of a fade and a raise, 13 broke a promise before, and none does now. Counting only the promised layers left four. Sending reservations on to the later hops was weighed, but would add datagrams to every raise.

**The cost.** One more letter for a deep fall on a lightly used link. Beyond the contact, a raise that would have fitted can be thinned until the fall is settled.

**The test.** `test_a_fade_that_comes_while_a_raise_is_on_its_way_does_not_get_past_the_guard`, in `tests/protocol/zones/test_deep_fades.py`. The tester's script passes in both forms, with overloads of 1.76 s.
