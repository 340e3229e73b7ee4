# A restarted relay took a link that had faded and gone down for one that had not faded

**Found by** a tester of the fixes for seats.

**How it showed.** A link's receiver was killed. Before it was back, the link faded from 10 to 0.8 Mbps and went down. A start that heard only the receiver was admitted, and evicted the link's stream when the link returned.

**Cause.** A restarted relay scales its debt by the fades of its links, and counted a link that was down as not faded. So it owed only the 5% of before.

**Fix.** While a link that was busy is down, the relay gives no figure for that channel's fades. Its neighbours already take that to mean that its seats may need any airtime.
Giving the lowest share instead also passed the test, but would have raised the debt itself, which recovered streams must leave too.

**Cost.** Beside a restarted relay with such a link, every start waits until the link is back or the debt has ended, which is 12 s at most.
That can add to other waits. In chaos run 606902353, which was in time, a start then waited for 21 s, so that run was an expected failure until [a seat stopped being renewed](a-link-came-back-without-its-relay.md). Run 607200210, which was late, is now in time.

**Test.** `test_on_a_link_that_has_faded_and_gone_down_while_one_end_was_away`, in `tests/protocol/test_seats_through_outages.py`.
