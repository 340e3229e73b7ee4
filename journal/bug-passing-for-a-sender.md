# A stranger can pass for the sender of a layered stream (open)

**How it shows.** A household behind a stream's home sends to the stream's address and port. Its packets get the stream's class and marks, and use up the grant. Behind an observing relay on the route, they use up the stream's allowance at the next relay.
Streams to other ports are not harmed.

**The cause.** A layered stream names no source. Its packets may come from any machine behind its home, and not only from the one that asked for it.

**Why it is not fixed.** The relay has nothing by which to tell the two apart. Trusting the first source that it sees would give the whole stream to a stranger who sends first. Trusting the address that called the API would cut off every camera whose stream was started from elsewhere.
Neither was built. The sender has to name its source, which needs a new field in the API and in the saved session. Until then, a firewall rule at the home does the same.

**The test.** `test_a_household_cannot_pass_for_the_sender_of_a_layered_stream` in `tests/radio/linux/test_households.py` is expected to fail.
