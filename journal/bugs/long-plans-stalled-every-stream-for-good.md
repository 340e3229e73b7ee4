# A relay whose plans outlasted a timeout never ran a stream again

**Found by** the author of [the first fix for long plans](a-plan-that-outlasts-a-timeout.md), reading the code. A later reader measured it.

**How it showed.** In the simulator, a relay with 40 streams whose plans took 2.5 s started afresh 19 times in 80 s. No stream ran in that time. Nor did any with plans of 1.2 s, although that relay did not start afresh.

**The cause.** Each plan broke every path, and the next came before any was reserved again. Stalled streams cost a plan as much as running ones, so nothing ever got shorter.

**Tried.** Never taking a step of its own for a pause ended the restarts, and still no stream ran.

**The fix.** A relay times its plans. After three long ones close together, it starts afresh with a limit on that channel's flows, which it raises as plans get shorter. A flow beyond the limit is turned away as at a full table,
and its home is told to open it again when there is room, best rank first. No start gets in while an admitted stream is waiting.

**The cost.** With plans of 1.2, 2.5 and 5 s, 13, 6 and 3 of the 40 streams run. They are the first to arrive, and not those of the highest rank. The limit does not help if the plans are long for the neighbours' flows.

**Still open.** A tester of this fix held a real relay with 2,900 streams of 32 layers to a ninth of a core. Some were `busy` for a while, and then none ran for 72 s. All were reported as stalled, and resumed within 9 s of the end.
The likely cause is that only plans are timed, and that a flow which is turned away still costs the relay its messages. No fix for that has been tried.
`test_a_relay_that_is_too_slow_at_everything_for_its_streams_still_carries_some` shows the same in the simulator, as an expected failure.

**The test.** `test_a_relay_whose_plans_outlast_a_timeout_carries_fewer_streams_steadily_and_all_once_it_can`.
