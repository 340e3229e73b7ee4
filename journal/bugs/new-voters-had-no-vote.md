# A home that was killed just after it gained neighbours waited for a dead one

**Found by** a tester, with real relays, while testing something else.

**How it showed.** A home had three neighbours, of which one was dead. It gained three more, and was killed a few seconds later. It then waited for abandonment, and kept its stream in doubt for as long as the dead one stayed away. No disk was lost.

**The cause.** Two of the new neighbours became voters but not replicas. Such a voter gets a version only with a redirect, which is sent once the change is committed. Until then its disk looks like one that was lost, and has no vote.
Two of five voters without a vote leave no quorum, and a census needs the dead neighbour. In the simulator the window was about 1.2 s.

**The fix.** A neighbour that is no replica becomes a voter only once it has synced a version of this ledger. The rules of recovery are unchanged. Counting an empty disk there would be unsafe, since it may be one that has lost a commit.

**The cost.** A home reaches four or five voters up to 2 s later, with up to four more writes. If two of its three replicas die within that time, it saves nothing until one is back.

**The tests.** `test_a_home_with_a_dead_neighbour_recovers_although_it_is_killed_just_after_gaining_three`, in `tests/protocol/ledger/test_new_voters.py`, and one in `test_writer.py`.
The function `after_finding` there now gives the neighbours an earlier version, where their disks were empty. Its tests expect what they did.
