# A fade behind a radio with a short queue was never learned

**Found by** a tester of the gate, at `77595070`. A link of 20 Mbps fell to 1.5, with a queue of 15 kB. For 200 s a fifth of the base packets were lost.

**Cause.** The wait cannot stay over 80 ms, and small probes fit into a queue that counts bytes.

**Fix.** While two probes in a row have waited over 5 ms, a *witness* of full size follows each. Only witnesses that are lost in a row count, so random loss weighs no more than before.
With that alone, the loss lasted 32 s, and 54 s on a link that claimed 100 Mbps, since the first cuts took only capacity that nobody used. So a cut for heavy loss from a queue now starts at what is in use.

That first ended the loss in 2 to 5 s. But beside a neighbour's flood it cut the video before the flood's throttle had acted, in 6 runs of 8. The throttle then stopped too high for the video's return. So that deeper cut waits for 5 s of congestion.

**Result.** The loss lasts 8 s for either claim, and the tester's script passes.

**Cost.** 60 kbps while a queue stands, on links with no counters and a stream that does not borrow. A receipt lists eight probes, where it listed three.

**Wrong guess.** A first version judged "a queue" by the smoothed wait. An unanswered probe raises that too, so in a model, 20% of random loss preempted a lone stream. Only a wait that a receipt has shown counts now.

**Test.** `tests/radio/capacity/test_bridged_fades.py`.
