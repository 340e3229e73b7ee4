# The valley test failed now and then

**How it showed.** `test_valley.py` failed in about one run of four, and in 14 of 30 as six copies on four cores. Receivers got too little, or a greedy sender too much.

**The cause.** There were three. The relay built its queues only as it began to grant, which took over 3 s on a busy machine. Its event loop read each interface under the kernel's network lock, and stood still while another program held that.
And the test's own process is the senders: a full garbage collection silenced them for a tenth of a window, they stopped while it ran `tc`, and they started before the relays on their routes were up.

**The fix.** The relay builds its queues before it starts, adopts those that a crash has left, and reads interfaces from a thread. The test turns the collector off, runs `tc` in a thread, and waits for every relay. None of its limits, windows or rates changed.
Mending only the test left 7 failures in 18, and mending only the relay left 13 in 30. A relay now starts later by the time that its queues take.

**It then still failed once in 30,** with 3,240 of 4,000 kbps, while the other copies were starting their relays. That run was not traced. Traces of 18 more showed two ways to lose that much, and both were mended.
The senders' process went unscheduled for up to 0.24 s, so the test now raises its own priority, and not its relays'. And a new grant took up to 1 s to reach the kernel, because each `nft` waited for a `tc`, which waits for the network lock.
The enforcer now writes its queues and its tables in separate tasks, so a thin never waits for `tc`. That costs a second reading of its plan at each change.

**A traced run of 30 then failed once more,** with a cut after 2.14 s. The test's own `tc` had taken 0.85 s to make the link fade, and the clock had started before it. The relays took their usual 1.29 s.
The clock now starts 0.05 s before `tc` returns, which on a quiet machine is earlier than it used to. The limit is still 2 s.

**It is rarer, but not gone.** The next 30 had one failure, beside a virtual machine on the same cores and other tests in network namespaces. After the home's crash, one run of `tc` took 1.34 s, so the resumed streams stayed at 500 kbps into the window.
The network lock is shared by the whole machine, and a class's rate cannot be changed without it. Telling a sender of a raise only once the kernel has it would close that gap, and has not been tried.

**The test.** `test_a_thin_does_not_wait_for_tc` in `tests/radio/linux/test_enforcer.py`, `test_the_first_grants_of_a_relay_that_has_just_started_are_enforced_at_once` in `tests/radio/linux/test_rules.py`, and `test_the_event_loop_never_waits_for_the_kernels_network_lock` in `tests/radio/linux/test_radio.py`.
