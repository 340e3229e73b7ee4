# The valley test failed now and then

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** `test_valley.py` failed in about one run of four, and in 14 of 30 as six copies on four cores. Receivers got too little, or a greedy sender too much.

**The cause.** There were three. The relay built its queues only as it began to grant, which took over 3 s on a busy machine. Its event loop read each interface under the kernel's network lock, and stood still while another program held that.
And the test's own process is the senders: a full garbage collection silenced them for a tenth of a window, they stopped while it ran `tc`, and they started before the relays on their routes were up.

**The fix.** The relay builds its queues before it starts, adopts those that a crash has left, and reads interfaces from a thread. The test turns the collector off, runs `tc` in a thread, and waits for every relay. None of its limits, windows or rates changed.
Mending only the test left 7 failures in 18, and mending only the relay left 13 in 30. A relay now starts later by the time that its queues take.

**It then still failed once in 30,** with 3,240 of 4,000 kbps, while the other copies were starting their relays. That run was not traced. Traces of 18 more showed two ways to lose that much, and both were mended.
The senders' process went unscheduled for up to 0.24 s, so the test now raises its own priority, and not its relays'. And a new grant took up to 1 s to reach the kernel, because each `nft` waited for a `tc`, which waits for the network lock.
The enforcer now writes its queues and its tables in separate tasks, so a thin never waits for `tc`. That costs a second reading of its plan at each change.

**A traced run of 30 then failed once more,** with a cut after 2.14 s. The test's own `tc` had taken 0.85 s to make the link fade, and the clock had started before it. The relays took their usual 1.29 s.
Starting the clock 0.05 s before `tc` returned was tried. A second reader rejected that, since a `tc` that is slow to exit would hide a late cut.
The clock starts before `tc`, as it always did, unless the receivers' own packets prove that the link was still at full speed later. It then starts 0.05 s before the last such moment. The limit is still 2 s.

**The next 30 had one more failure,** beside a virtual machine on the same cores and other tests in network namespaces. After the home's crash, one run of `tc` took 1.34 s, so the resumed streams stayed at 500 kbps into the window.
The network lock is shared by the whole machine, and each command waits for it. That run had 81 commands where 8 were needed: it repeated the fixed classes, and deleted each stream's class only to make it again, which left the stream unshaped in between.
Now it sends only the 8. And followers hear of a raise only once the kernel has it (`daemon/raises.py`), so a slow `tc` delays the raise and loses no packets.
A cut is never kept back, and nor is the answer to a request or the first grant of a subscription, since the sender may already have a higher one.

The second reader also found that a thin could still wait for `tc`, for want of a thread: the event loop of a router with one core has five. Each program now has threads of its own.

**A first batch with those raises still failed 4 times in 29,** beside a virtual machine and other work on the same cores. Twice the greedy sender got up to 1,423 kbps after the crash, which fits the deleted class, since mended as above.
Once the batch that builds the queues was killed after 10 s, and had to begin again. It is now allowed 0.2 s more for each command, up to a minute (`test_a_slow_batch_of_many_commands_is_not_given_up`).
And one base packet was lost 1.2 s into the fade, which is when the radio's buffer overflows if nothing thins. That run was not traced, but `strace` showed a way to it: the rule `iif 0` made `nft` list the interfaces,
so every thin still waited for the network lock. The rule now tests for an empty `iifname`. `iiftype` was tried first, but it also matches the machine's own packets.

**With all of that, it passed 30 of 30** as six copies on four cores, with 0.3% of the time stolen. The slowest cut took 1.53 s. A cut still reaches the kernel only when `tc` gets the lock, so a sender that ignores it and marks all as base keeps its old rate until then.
Nine tenths of the commands that build a queue are for a gate's lanes, even on a relay that has no gate. Leaving those out has not been tried.

**It is not gone.** The next 30, after other changes to the protocol, had one failure: again a single base packet of the obedient stream, sent 1.3 s into the fade, at about the time of the cut. So `iif 0` was not its cause, or not the only one.
That run was not traced. A third reader repeated the fade 151 times in six to nine valleys on four cores, with each queue's drop counters and the times of `tc` and `nft`. Five fades lost base packets.

- In four, the radio's buffer overflowed, from 1.2 s into the fade. The relay before it was starved of processor time, and had neither thinned nor slowed its queue by then. In one slow fade that was timed, it took 0.44 s to read the capacity, 0.11 s to rule, 0.22 s to start `nft` and 0.13 s to run it.
- In the fifth, one packet was lost just after the cut, and the delays fit a full queue at the home. [A cut shortened that queue under its packets](cut-lost-base-packets-behind-a-key-frame.md), which is mended.

The hunt also showed that [packets lost their marks while the rules changed](packets-lost-their-marks-while-rules-changed.md), but forcing such changes without a pause lost no packet in six fades.

**What made a starved relay late.** Traces of 90 fades in ten valleys on four cores showed two things. Every step took 0.2 to 0.5 s while the relay shared its core equally with other programs.
And a thin or a lower pace that came during the check of the rules, which runs every 5 s, waited for that check's several runs of `nft` and `tc`: 0.57 s for one thin, and 2.4 s for one pace.
The checks now run in tasks of their own, only read, and run `tc` once for each interface where it was twice. The test also starts its relays with the `Nice=-5` of their service. None of its limits, windows or rates changed.
It then passed 30 of 30 as six copies on four cores. The old code also passed some batches of 30, so that alone does not show that the loss is gone.

**What is left.** The kernel cannot protect base packets by itself here. The buffer that overflows is in the bridged radio, and the rooftop's interface looks the same whether the link has faded or not, so its queue must act alike in both cases.
It could drop upper layers whenever the relay has been silent for half a second. That was rejected without a trial: it would lose packets of healthy streams at every hiccup, and would not help a relay that runs but is slow.
No shorter time would do either: the test's buffer overflows in 0.3 s, and a deeper fade or a smaller buffer sooner, while a healthy relay can be silent for longer than that.
So a relay that is paused during a fade still loses base packets. `test_a_fade_costs_no_base_packet_although_the_relay_before_it_is_paused` in `tests/radio/linux/test_rules.py` is expected to fail.

**The test.** `test_neither_a_thin_nor_a_lower_pace_waits_for_a_check_of_the_rules` and `test_a_thin_names_no_interface_by_its_index` in `tests/radio/linux/test_enforcer.py`, `tests/daemon/test_raises.py`, and `test_a_sender_hears_of_a_raise_only_once_the_kernel_has_it_and_of_a_cut_at_once` in `tests/radio/linux/test_rules.py`.
`test_a_restarted_relay_changes_its_streams_classes_in_place_and_repeats_no_others`, `test_a_thin_does_not_wait_for_a_thread_that_is_waiting_for_the_network_lock` and `test_a_thin_does_not_wait_for_tc` in `tests/radio/linux/test_enforcer.py`, `test_the_first_grants_of_a_relay_that_has_just_started_are_enforced_at_once` in `tests/radio/linux/test_rules.py`, and `test_the_event_loop_never_waits_for_the_kernels_network_lock` in `tests/radio/linux/test_radio.py`.

A tester noted that this niceness makes the test easier. With `VALLEY_NICE=0`, which gives the old conditions, it passed 30 times of 30 as six copies on four cores, at `40891cd`.
