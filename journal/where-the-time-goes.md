# Where the time goes in a busy evening

## The question

This was written before any machine was borrowed.

With 1,000 real relays and 3,000 streams, how much of each wait is the protocol's own, and how much is a lack of processor time? One machine cannot say: the relays' opening rush and their return from a power cut need more than its 32 cores, and its launcher then runs late. Rooftops share no processor. So the relays get 64 cores on eight machines, and each one's time with no core is measured. The same machines then get two and four times the streams, to find what breaks first.

The machines were borrowed a second time for two questions that the first table left. Why do a few villages in 35 take 14 s to return from a power cut, which one village alone never did? And how much of the peak's picture goes to the wait for fences?

They were borrowed a third time to see whether the two changes below hold at full size, and to try the hard cases: a dense town, and one gateway for all 6,000 streams.

A fourth time they were 16, to tell lost datagrams between machines from faults of our own, which a probe now times, and to run thousands of chaos seeds.
