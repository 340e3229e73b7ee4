# A sender kept its rate after its machine had been suspended

**Found by** someone reading the code. Who it was is not recorded.

**How it showed.** It was found by reading. On waking, a sender went on at its old rate for up to 1.05 s, on air that may have been given away.

**The cause.** The library's deadlines are on the event loop's clock, which stands still during a suspend.

**The fix.** Each connection compares that clock with one that counts suspends, ten times a second, and breaks when they have drifted 0.3 s apart.

**The cost.** Ten wake-ups a second for each `Client` that follows streams. Outside Linux, a forward step of the wall clock stalls its streams for a moment.

**The test.** `test_a_sender_stalls_itself_when_its_machine_wakes_from_a_suspend`, which fakes the clock. No real suspend was tried.
