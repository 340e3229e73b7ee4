# A guard was sure of a preemption that was wrong

**Found by** a tester of the record of requests, on real processes.

**How it showed.** Two streams of 1 Mbps crossed a link that fell to 1.6 Mbps. The older also crossed a slow link three hops on, which was in the same group because one relay heard past its neighbour. Only the younger fitted, yet it was `preempted` for 0.7 s.

**The cause.** At once, a guard lets a stream give way only to those that take no more airtime. It compared their paths for two hops each way, and so took these two for equal.

**The fix.** It compares all the links of the paths.

**The cost.** Fewer streams are dropped in the first moment of a fade. The others queue until a steward rules, or the buffer is half full.

**The test.** `test_a_guard_preempts_no_stream_for_one_that_a_slow_link_three_hops_on_shuts_out`, in `tests/protocol/zones/test_deep_fades.py`. The tester's script passes.
